//! What ERASURE may answer for one key, across takeovers, a restored backup and a rewrite of the
//! erased value (L7, L8).

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const LAST_TIME: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoEntryCheck,
    IgnoreLaterErase,
    IgnoreLaterDelete,
    IgnoreLaterExpiry,
    IgnoreCurrentRecord,
    SuccessorSkipsConfirmation,
    ConfirmLaterMerge,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        NoEntryCheck,
        IgnoreLaterErase,
        IgnoreLaterDelete,
        IgnoreLaterExpiry,
        IgnoreCurrentRecord,
        SuccessorSkipsConfirmation,
        ConfirmLaterMerge,
    ]
};

#[derive(Clone, Copy)]
pub struct Receipts(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum StoredKey {
    #[default]
    Readable,
    /// A tombstone hides the value.
    Hidden,
    Absent,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Bucket {
    key: StoredKey,
    has_replaced_object: bool,
    /// The time of the key's last ERASE, from the ledger.
    erase_time: Option<u8>,
    /// The time of its last DEL or expiry, from the ledger.
    delete_time: Option<u8>,
    cleaned_before: u8,
    erased_before: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    time: u8,
    bucket: Bucket,
    backup: Option<Bucket>,
    has_cached_copy: bool,
    /// The time that the owner is confirming, and whether it has purged the caches for it.
    confirmation: Option<(u8, bool)>,
    /// The first receipt.
    receipt_time: Option<u8>,
    is_restored: bool,
}

impl Receipts {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn is_complete(&self, state: &State) -> bool {
        let (Some(receipt_time), bucket) = (state.receipt_time, state.bucket) else { return false };
        let erase_time = match bucket.erase_time.filter(|time| *time >= receipt_time) {
            Some(_) if self.has_defect(Defect::IgnoreLaterErase) => receipt_time,
            Some(time) => time,
            None if self.has_defect(Defect::NoEntryCheck) => receipt_time,
            None => return false,
        };
        erase_time < bucket.erased_before
            && (bucket.delete_time < Some(bucket.erased_before)
                || self.has_defect(Defect::IgnoreLaterDelete))
            && (bucket.key == StoredKey::Absent || self.has_defect(Defect::IgnoreCurrentRecord))
    }

    fn add_cycle_steps(&self, steps: &mut Steps<'_, State>) {
        let merge_runs = |bucket: &mut Bucket| {
            if bucket.key == StoredKey::Hidden {
                (bucket.key, bucket.has_replaced_object) = (StoredKey::Absent, true);
            }
        };
        steps.add(0, "compacts", |state| merge_runs(&mut state.bucket));
        steps.add(0, "merges for erasure", |state| {
            merge_runs(&mut state.bucket);
            state.bucket.cleaned_before = state.time;
        });
        match steps.state.confirmation {
            None => steps.add(0, "deletes the replaced objects", |state| {
                state.bucket.has_replaced_object = false;
                state.confirmation = Some((state.bucket.cleaned_before, false));
            }),
            Some((time, false)) => steps.add(0, "purges the caches", |state| {
                state.has_cached_copy &= state.bucket.key != StoredKey::Absent;
                state.confirmation = Some((time, true));
            }),
            Some((time, true)) => steps.add(0, "publishes the erased time", |state| {
                let is_later = self.has_defect(Defect::ConfirmLaterMerge);
                state.bucket.erased_before =
                    if is_later { state.bucket.cleaned_before } else { time };
                state.confirmation = None;
            }),
        }
    }
}

impl Protocol for Receipts {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        self.add_cycle_steps(steps);
        steps.add(0, "runs ERASE", |state| {
            (state.bucket.key, state.bucket.erase_time) = (StoredKey::Hidden, Some(state.time));
            state.receipt_time.get_or_insert(state.time);
        });
        steps.add(0, "writes the same value again", |state| state.bucket.key = StoredKey::Readable);
        if state.bucket.key == StoredKey::Readable {
            steps.add(0, "deletes the value", |state| {
                (state.bucket.key, state.bucket.delete_time) =
                    (StoredKey::Hidden, Some(state.time));
            });
            steps.add(0, "expires the value", |state| {
                state.bucket.key = StoredKey::Hidden;
                if state.bucket.erase_time.is_some() && !self.has_defect(Defect::IgnoreLaterExpiry)
                {
                    state.bucket.delete_time = Some(state.time);
                }
            });
        }
        steps.add(1, "caches the value", |state| {
            state.has_cached_copy |= state.bucket.key == StoredKey::Readable
        });
        steps.add(ENVIRONMENT, "a successor takes over", |state| {
            state.confirmation = None;
            if self.has_defect(Defect::SuccessorSkipsConfirmation) {
                state.bucket.erased_before = state.bucket.cleaned_before;
            }
        });
        if state.backup.is_none() {
            steps.add(ENVIRONMENT, "the bucket is copied", |state| {
                state.backup = Some(state.bucket)
            });
        }
        if state.time < LAST_TIME {
            steps.add(ENVIRONMENT, "time passes", |state| state.time += 1);
            if let Some(backup) = state.backup {
                steps.add(ENVIRONMENT, "the copy is restored, which takes time", |state| {
                    (state.bucket, state.confirmation, state.is_restored) = (backup, None, true);
                    state.time += 1;
                    // Each node purges what the head does not name before it serves again.
                    state.has_cached_copy &= backup.key != StoredKey::Absent;
                });
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let has_copy = state.bucket.key != StoredKey::Absent
            || state.bucket.has_replaced_object
            || state.has_cached_copy;
        find_first_violation([(
            has_copy && self.is_complete(state),
            "ERASURE is complete while a copy exists",
        )])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.is_restored && self.is_complete(state)
    }
}
