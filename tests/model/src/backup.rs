//! No promotion undoes an acknowledged delete (Z1 to Z6). There is one key, so a copy or a journal
//! record of a batch stands for all earlier batches. Two passes run at once, and any process may pause.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const LAST_BATCH: u8 = 2;
const OWNER: usize = 2;
const PROMOTER: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    AnnounceBeforeQueuedDelete,
    CopyBeforeAnnouncement,
    ReadSourceBeforeCopy,
    DeleteUncopiedJournal,
    ReplyBeforeUpload,
    RepeatIgnoresCopy,
    CheckFenceBeforeUpload,
    CloseFenceAfterListing,
    PassIgnoresSeal,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        AnnounceBeforeQueuedDelete,
        CopyBeforeAnnouncement,
        ReadSourceBeforeCopy,
        DeleteUncopiedJournal,
        ReplyBeforeUpload,
        RepeatIgnoresCopy,
        CheckFenceBeforeUpload,
        CloseFenceAfterListing,
        PassIgnoresSeal,
    ]
};

#[derive(Clone, Copy)]
pub struct Backup(pub Option<Defect>);

/// A set of batches.
type Batches = u8;

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Delete {
    Queued {
        is_journaled: bool,
    },
    Published,
    FenceChecked,
    Uploaded,
    /// Its owner crashed, and the client repeats the request ID.
    Repeated,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Pass {
    listed: Option<Batches>,
    /// The backup's head.
    parent: Option<Option<u8>>,
    source_batch: Option<u8>,
    is_published: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    last_batch: u8,
    knows_backup: bool,
    is_announced: bool,
    /// The delete that has no reply yet. Once it is published, its batch is `last_batch`.
    delete: Option<Delete>,
    acknowledged_batch: u8,
    copy: Option<u8>,
    journal: Batches,
    is_fence_closed: bool,
    is_sealed: bool,
    passes: [Pass; 2],
    /// The batch that the promotion has found in the copy and the journal.
    promoted_batch: Option<u8>,
    is_promoted_copy_replaced: bool,
}

impl State {
    fn acknowledge_delete(&mut self) {
        (self.acknowledged_batch, self.delete) = (self.last_batch, None);
    }
}

impl Backup {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        steps.add(OWNER, "learns of the backup", |state| state.knows_backup = true);
        let has_unjournaled_delete = state.delete == Some(Delete::Queued { is_journaled: false });
        if state.knows_backup
            && (!has_unjournaled_delete || self.has_defect(Defect::AnnounceBeforeQueuedDelete))
        {
            steps.add(OWNER, "announces the backup", |state| state.is_announced = true);
        }
        let upload = |state: &mut State| state.journal |= 1 << state.last_batch;
        match state.delete {
            None if state.last_batch < LAST_BATCH => {
                steps.add(OWNER, "commits a write", |state| state.last_batch += 1);
                steps.add(OWNER, "queues a delete", |state| {
                    state.delete = Some(Delete::Queued { is_journaled: state.knows_backup });
                });
            }
            Some(Delete::Queued { is_journaled }) => {
                steps.add(OWNER, "commits the delete", |state| {
                    (state.last_batch, state.delete) =
                        (state.last_batch + 1, Some(Delete::Published));
                    if !is_journaled || self.has_defect(Defect::ReplyBeforeUpload) {
                        state.acknowledge_delete();
                    }
                })
            }
            Some(Delete::Published)
                if self.has_defect(Defect::CheckFenceBeforeUpload) && !state.is_fence_closed =>
            {
                steps.add(OWNER, "checks the fence", |state| {
                    state.delete = Some(Delete::FenceChecked)
                });
            }
            Some(Delete::FenceChecked) => steps.add(OWNER, "uploads and replies", |state| {
                upload(state);
                state.acknowledge_delete();
            }),
            Some(Delete::Published) => steps.add(OWNER, "uploads the journal", |state| {
                upload(state);
                state.delete = Some(Delete::Uploaded);
            }),
            Some(Delete::Uploaded) if !state.is_fence_closed => {
                steps.add(OWNER, "checks the fence and replies", State::acknowledge_delete);
            }
            Some(Delete::Repeated)
                if state.copy >= Some(state.last_batch)
                    || self.has_defect(Defect::RepeatIgnoresCopy) =>
            {
                steps.add(OWNER, "sends the stored reply", State::acknowledge_delete);
            }
            _ => {}
        }
        if matches!(state.delete, Some(Delete::Published | Delete::Uploaded)) {
            steps.add(ENVIRONMENT, "replaces the owner", |state| {
                state.delete = Some(Delete::Repeated)
            });
            steps.add(OWNER, "replies INDETERMINATE", |state| state.delete = None);
        }
    }

    fn add_pass_steps(&self, steps: &mut Steps<'_, State>, index: usize) {
        let (state, pass) = (steps.state, steps.state.passes[index]);
        steps.add(index, "restarts", |state| state.passes[index] = Pass::default());
        if pass.listed.is_none() {
            return steps.add(index, "lists the journal", |state| {
                state.passes[index].listed = Some(state.journal)
            });
        }
        let ignores_seal = self.has_defect(Defect::PassIgnoresSeal);
        if pass.parent.is_none() && (!state.is_sealed || ignores_seal) {
            steps.add(index, "reads the copy", |state| {
                state.passes[index].parent = Some(state.copy)
            });
        }
        if pass.source_batch.is_none()
            && (pass.parent.is_some() || self.has_defect(Defect::ReadSourceBeforeCopy))
            && (state.is_announced || self.has_defect(Defect::CopyBeforeAnnouncement))
        {
            steps.add(index, "reads the source", |state| {
                state.passes[index].source_batch = Some(state.last_batch)
            });
        }
        // Only a new owner adopts the log that follows a torn head.
        if pass.source_batch.is_none()
            && pass.parent.flatten().is_some_and(|batch| batch < state.last_batch)
        {
            steps.add(index, "reads the source behind a torn head", |state| {
                state.passes[index].source_batch = Some(state.last_batch - 1)
            });
        }
        if pass.is_published {
            let copied: Batches = match pass.source_batch {
                Some(batch) if !self.has_defect(Defect::DeleteUncopiedJournal) => (2 << batch) - 1,
                _ => Batches::MAX,
            };
            steps.add(index, "deletes the listed journal", |state| {
                state.journal &= !(pass.listed.unwrap_or(0) & copied)
            });
        } else if pass.source_batch.is_some()
            && pass.parent == Some(state.copy)
            && (!state.is_sealed || ignores_seal)
        {
            steps.add(index, "swaps", |state| {
                (state.copy, state.passes[index].is_published) = (pass.source_batch, true);
                state.is_promoted_copy_replaced |= state.promoted_batch.is_some();
            });
        }
    }

    fn add_promotion_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let Some(copied_batch) = state.copy else { return };
        steps.add(PROMOTER, "closes the fence", |state| state.is_fence_closed = true);
        if state.is_fence_closed || self.has_defect(Defect::CloseFenceAfterListing) {
            steps.add(PROMOTER, "seals the copy", |state| state.is_sealed = true);
        }
        if state.is_sealed && state.promoted_batch.is_none() {
            let journaled_batch = state.journal.checked_ilog2().unwrap_or(0) as u8;
            steps.add(PROMOTER, "applies the journal", |state| {
                state.promoted_batch = Some(copied_batch.max(journaled_batch));
            });
        }
    }
}

impl Protocol for Backup {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        self.add_owner_steps(steps);
        (0..steps.state.passes.len()).for_each(|index| self.add_pass_steps(steps, index));
        self.add_promotion_steps(steps);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([
            (
                state.promoted_batch.is_some_and(|batch| batch < state.acknowledged_batch),
                "the promotion undid an acknowledged delete",
            ),
            (state.is_promoted_copy_replaced, "a pass replaced the promoted cluster's manifest"),
        ])
    }

    /// Only the journal has the acknowledged delete.
    fn is_goal(&self, state: &State) -> bool {
        state.promoted_batch.is_some() && state.copy < Some(state.acknowledged_batch)
    }
}
