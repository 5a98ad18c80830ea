//! A closed client's write and a later delete use one key, which either may reach through a script that
//! does not declare it (A10). The slot's requests are evaluated in the order in which they are queued.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const WRITER: usize = 0;
const DELETER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    ScriptChecksOnlyDeclaredKeys,
    ScriptRecordsOnlyDeclaredKeys,
    /// A script that waits for a load records its keys when it has run.
    RecordAtEvaluation,
    NoSlotLock,
}

#[derive(Clone, Copy)]
pub struct ScriptConflicts(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Form {
    Command,
    /// A script that declares the key, and runs while it is queued.
    DeclaringScript,
    /// The same, but it does not declare the key.
    OtherScript,
    /// A script that does not declare the key, and waits for a load.
    LoadingScript,
}

impl Form {
    const ALL: [Self; 4] =
        [Self::Command, Self::DeclaringScript, Self::OtherScript, Self::LoadingScript];

    fn declares_key(self) -> bool {
        matches!(self, Self::Command | Self::DeclaringScript)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Waiting,
    /// The write has passed its check, and holds the lock of the slot.
    Checked,
    Queued,
    Evaluated,
    Refused,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// Those of the write and of the delete.
    forms: Option<(Form, Form)>,
    write: Stage,
    delete: Stage,
    is_write_behind_delete: bool,
    has_key_record: bool,
    has_slot_record: bool,
    has_whole_slot_record: bool,
}

impl ScriptConflicts {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn record_delete(&self, form: Form, state: &mut State) {
        state.has_slot_record = true;
        state.has_key_record = form.declares_key();
        state.has_whole_slot_record =
            !form.declares_key() && !self.has_defect(Defect::ScriptRecordsOnlyDeclaredKeys);
    }

    fn has_conflict(&self, form: Form, state: &State) -> bool {
        let checks_slot =
            form != Form::Command && !self.has_defect(Defect::ScriptChecksOnlyDeclaredKeys);
        state.has_whole_slot_record
            || (form.declares_key() && state.has_key_record)
            || (checks_slot && state.has_slot_record)
    }
}

impl Protocol for ScriptConflicts {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let Some((write_form, delete_form)) = state.forms else {
            for forms in Form::ALL.into_iter().flat_map(|form| Form::ALL.map(|other| (form, other)))
            {
                steps.add(ENVIRONMENT, "the client closes", |state| state.forms = Some(forms));
            }
            return;
        };
        let is_locked = state.write == Stage::Checked && !self.has_defect(Defect::NoSlotLock);
        match state.delete {
            Stage::Waiting if !is_locked => steps.add(DELETER, "queues the delete", |state| {
                let is_loading = delete_form == Form::LoadingScript;
                state.delete = if is_loading { Stage::Queued } else { Stage::Evaluated };
                if !(is_loading && self.has_defect(Defect::RecordAtEvaluation)) {
                    self.record_delete(delete_form, state);
                }
            }),
            Stage::Queued => steps.add(DELETER, "evaluates the delete", |state| {
                state.delete = Stage::Evaluated;
                self.record_delete(delete_form, state);
            }),
            _ => {}
        }
        match state.write {
            Stage::Waiting => steps.add(WRITER, "checks the write", |state| {
                let has_conflict = self.has_conflict(write_form, state);
                state.write = if has_conflict { Stage::Refused } else { Stage::Checked };
            }),
            Stage::Checked => steps.add(WRITER, "queues the write", |state| {
                state.write = Stage::Queued;
                state.is_write_behind_delete = state.delete != Stage::Waiting;
            }),
            _ => {}
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([(state.is_write_behind_delete, "an abandoned write undid a delete")])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.write == Stage::Queued && state.delete == Stage::Evaluated
    }
}
