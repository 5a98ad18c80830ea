//! Commit streams (C1-C7), for one namespace whose first owner runs in the leader's process.
//!
//! Each manifest is an atomic register that keeps its predecessor, which `ownership` justifies. The
//! other namespaces appear only as a seal at any time: they can delay a deletion, never cause one.
//! Once, all processes crash and one of the two heads is lost.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

const BATCH_COUNT: u8 = 3;
const OWNER: usize = 0;
const SUCCESSOR: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    AttachInOneManifest,
    ReplyBeforeLogIsProven,
    DetachDuringSwap,
    DetachOmitsStreamBatches,
    ReplyAfterOneDetachManifest,
    TakeoverWithoutSeal,
    DiscardFollowingLogs,
    NameEmbeddedLog,
    FlushInOneManifest,
    DeleteAfterOneSwap,
    CollectWhileAttached,
    CollectWhileNamed,
    CollectChecksOneManifest,
    CollectTrustsOldCopy,
}

pub const DEFECTS: &[Defect] = {
    use Defect::*;
    &[
        AttachInOneManifest,
        ReplyBeforeLogIsProven,
        DetachDuringSwap,
        DetachOmitsStreamBatches,
        ReplyAfterOneDetachManifest,
        TakeoverWithoutSeal,
        DiscardFollowingLogs,
        NameEmbeddedLog,
        FlushInOneManifest,
        DeleteAfterOneSwap,
        CollectWhileAttached,
        CollectWhileNamed,
        CollectChecksOneManifest,
        CollectTrustsOldCopy,
    ]
};

#[derive(Clone)]
pub struct Streams(pub Option<Defect>);

/// A bit for each batch number. Each batch has its own stream log.
type Batches = u8;

/// Returns the batches after `start` through `end`.
fn get_batches(start: u8, end: u8) -> Batches {
    (start + 1..=end).map(|batch| 1 << batch).sum()
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Pair<M> {
    head: M,
    other: M,
}

impl<M: Copy> Pair<M> {
    fn swap_manifest(&mut self, change: impl FnOnce(&mut M)) {
        self.other = self.head;
        change(&mut self.head);
    }

    /// Returns whether the head, and unless `ignores_other` the other manifest, satisfy `predicate`.
    fn check_manifests(&self, ignores_other: bool, predicate: impl Fn(M) -> bool) -> bool {
        predicate(self.head) && (ignores_other || predicate(self.other))
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct NamespaceManifest {
    is_claimed: bool,
    is_attached: bool,
    last_batch: u8,
    /// The batches in runs and in the namespace's own logs.
    own_batches: Batches,
    named_stream_logs: Batches,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct StreamManifest {
    is_sealed: bool,
    is_collected: bool,
    last_batch: u8,
    logs: Batches,
    embedded_log: Batches,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Owner {
    has_crashed: bool,
    is_member: bool,
    sent_batch: u8,
    has_unresolved_swap: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Successor {
    #[default]
    Idle,
    Claimed,
    Activating(NamespaceManifest),
    Serving,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    namespace: Pair<NamespaceManifest>,
    stream: Pair<StreamManifest>,
    uploading_logs: Batches,
    stored_logs: Batches,
    owner: Owner,
    successor: Successor,
    acknowledged_batch: u8,
    has_late_commit: bool,
}

impl Streams {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_leader_steps(&self, steps: &mut Steps<'_, State>) {
        let State { namespace, stream, owner, acknowledged_batch, stored_logs, .. } = *steps.state;
        if owner.has_unresolved_swap {
            return steps.add(OWNER, "resolves its swap of the stream", |state| {
                state.owner.has_unresolved_swap = false;
                if !stream.head.is_sealed {
                    state.has_late_commit |= !namespace.head.is_attached;
                    state.stream.swap_manifest(|next| {
                        (next.last_batch, next.embedded_log) =
                            (owner.sent_batch, 1 << owner.sent_batch);
                        next.logs |= next.embedded_log;
                    });
                }
            });
        }
        if owner.sent_batch > acknowledged_batch {
            let is_proven = stored_logs & 1 << owner.sent_batch != 0
                || self.has_defect(Defect::ReplyBeforeLogIsProven);
            if owner.is_member && stream.head.last_batch == owner.sent_batch && is_proven {
                steps.add(OWNER, "acknowledges the committed batch", |state| {
                    state.acknowledged_batch += 1
                });
            }
            return;
        }
        if owner.is_member && owner.sent_batch < BATCH_COUNT {
            steps.add(OWNER, "sends a log and a swap of the stream", |state| {
                (state.owner.sent_batch, state.owner.has_unresolved_swap) =
                    (owner.sent_batch + 1, true);
                state.uploading_logs |= 1 << state.owner.sent_batch;
            });
        }
        let is_flushed = |batch: &u8| {
            let ignores_other = self.has_defect(Defect::FlushInOneManifest);
            namespace
                .check_manifests(ignores_other, |manifest| manifest.own_batches & 1 << batch != 0)
        };
        let flushed_batch = (1..=BATCH_COUNT).take_while(is_flushed).count() as u8;
        if !stream.head.is_sealed {
            steps.add(OWNER, "swaps the stream without its flushed logs", |state| {
                state.stream.swap_manifest(|next| {
                    (next.logs, next.embedded_log) = (next.logs & !get_batches(0, flushed_batch), 0)
                });
            });
        }
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, State>) {
        let State { namespace, stream, owner, acknowledged_batch, .. } = *steps.state;
        let ignores_other = self.has_defect(Defect::AttachInOneManifest);
        if namespace.check_manifests(ignores_other, |manifest| manifest.is_attached) {
            steps.add(OWNER, "passes its batches to the stream", |state| {
                state.owner.is_member = true
            });
        }
        let ignores_other = self.has_defect(Defect::ReplyAfterOneDetachManifest);
        let has_copy = |manifest: NamespaceManifest| {
            !manifest.is_claimed && manifest.last_batch == owner.sent_batch
        };
        if namespace.check_manifests(ignores_other, has_copy) {
            steps.add(OWNER, "acknowledges the copied batch", |state| {
                state.acknowledged_batch = owner.sent_batch
            });
        }
        if namespace.head.is_claimed {
            return;
        }
        steps.add(OWNER, "swaps in an equal manifest", |state| {
            state.namespace.swap_manifest(|_| {})
        });
        steps.add(OWNER, "flushes", |state| {
            state.namespace.swap_manifest(|next| {
                next.own_batches |= get_batches(0, acknowledged_batch);
                (next.last_batch, next.named_stream_logs) =
                    (next.last_batch.max(acknowledged_batch), 0);
            });
        });
        let is_idle = owner.sent_batch == acknowledged_batch;
        if !namespace.head.is_attached && is_idle {
            steps.add(OWNER, "attaches", |state| {
                state.namespace.swap_manifest(|next| next.is_attached = true)
            });
        }
        if owner.is_member
            && (is_idle || stream.head.is_sealed || self.has_defect(Defect::DetachDuringSwap))
        {
            steps.add(OWNER, "detaches, with its own copy of an unresolved batch", |state| {
                state.owner.is_member = false;
                state.namespace.swap_manifest(|next| {
                    if !self.has_defect(Defect::DetachOmitsStreamBatches) {
                        next.named_stream_logs |= get_batches(next.last_batch, acknowledged_batch);
                    }
                    next.own_batches |= get_batches(acknowledged_batch, owner.sent_batch);
                    (next.is_attached, next.last_batch) = (false, owner.sent_batch);
                });
            });
        }
    }

    /// Returns the claim with its attachment ended.
    fn read_tail(&self, state: &State) -> NamespaceManifest {
        let (mut manifest, stream) = (state.namespace.head, state.stream.head);
        if !std::mem::take(&mut manifest.is_attached) {
            return manifest;
        }
        let committed = get_batches(manifest.last_batch, stream.last_batch) & stream.logs;
        let copied = if self.has_defect(Defect::NameEmbeddedLog) { 0 } else { stream.embedded_log };
        manifest.own_batches |= committed & copied;
        manifest.named_stream_logs |= committed & !copied;
        manifest.last_batch = manifest.last_batch.max(stream.last_batch);
        let following_log = state.stored_logs & 1 << (manifest.last_batch + 1);
        if following_log != 0
            && !stream.is_collected
            && !self.has_defect(Defect::DiscardFollowingLogs)
        {
            manifest.own_batches |= following_log;
            manifest.last_batch += 1;
        }
        manifest
    }

    fn add_successor_steps(&self, steps: &mut Steps<'_, State>) {
        let State { namespace, stream, successor, .. } = *steps.state;
        let has_ended = !namespace.head.is_attached || stream.head.is_sealed;
        match successor {
            Successor::Idle => steps.add(SUCCESSOR, "claims", |state| {
                state.namespace.swap_manifest(|next| next.is_claimed = true);
                state.successor = Successor::Claimed;
            }),
            Successor::Claimed if has_ended || self.has_defect(Defect::TakeoverWithoutSeal) => {
                steps.add(SUCCESSOR, "reads the stream", |state| {
                    state.successor = Successor::Activating(self.read_tail(state))
                });
            }
            Successor::Claimed => {}
            Successor::Activating(manifest) => steps.add(SUCCESSOR, "activates", |state| {
                state.namespace.swap_manifest(|next| *next = manifest);
                state.successor = Successor::Serving;
            }),
            Successor::Serving => steps.add(SUCCESSOR, "flushes", |state| {
                state.namespace.swap_manifest(|next| {
                    next.own_batches |= std::mem::take(&mut next.named_stream_logs)
                });
            }),
        }
    }

    fn add_collection_steps(&self, steps: &mut Steps<'_, State>) {
        let State { namespace, stream, .. } = *steps.state;
        let has_finished = |manifest: NamespaceManifest| {
            (!manifest.is_attached || self.has_defect(Defect::CollectWhileAttached))
                && (manifest.named_stream_logs == 0 || self.has_defect(Defect::CollectWhileNamed))
        };
        let ignores_other = self.has_defect(Defect::CollectChecksOneManifest);
        // For a while, a copy from before the attachment can stand for the namespace's manifests.
        let has_entry = stream.head.last_batch > 0 || steps.state.stored_logs != 0;
        let accepts_old_copy = !has_entry || self.has_defect(Defect::CollectTrustsOldCopy);
        if !stream.head.is_sealed {
            steps.add(ENVIRONMENT, "a process seals the stream", |state| {
                state.stream.swap_manifest(|next| next.is_sealed = true)
            });
        } else if stream.head.is_collected
            || accepts_old_copy
            || namespace.check_manifests(ignores_other, has_finished)
        {
            steps.add(ENVIRONMENT, "a process swaps in a collected stream", |state| {
                state.stream.swap_manifest(|next| {
                    (next.is_collected, next.logs, next.embedded_log) = (true, 0, 0)
                });
            });
        }
        for batch in 1..=BATCH_COUNT {
            let has_dropped = |manifest: StreamManifest| {
                manifest.is_collected
                    || (batch <= manifest.last_batch && manifest.logs & 1 << batch == 0)
            };
            if stream.check_manifests(self.has_defect(Defect::DeleteAfterOneSwap), has_dropped) {
                steps.add(ENVIRONMENT, "a log is deleted", |state| {
                    state.stored_logs &= !(1 << batch)
                });
            }
        }
    }
}

impl Protocol for Streams {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        self.add_successor_steps(steps);
        self.add_collection_steps(steps);
        for batch in 1..=BATCH_COUNT {
            steps.add(ENVIRONMENT, "a log is stored", |state| {
                state.stored_logs |= state.uploading_logs & 1 << batch;
                state.uploading_logs &= !(1 << batch);
            });
        }
        if steps.state.owner.has_crashed {
            return;
        }
        self.add_leader_steps(steps);
        self.add_owner_steps(steps);
        let crash_processes = |state: &mut State| {
            (state.owner, state.successor) =
                (Owner { has_crashed: true, ..Owner::default() }, Successor::Idle)
        };
        steps.add(ENVIRONMENT, "the namespace's head is lost", |state| {
            crash_processes(state);
            state.namespace.head = state.namespace.other;
        });
        steps.add(ENVIRONMENT, "the stream's head is lost", |state| {
            crash_processes(state);
            state.stream.head = state.stream.other;
        });
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let (head, stream) = (state.namespace.head, state.stream.head);
        let missing =
            get_batches(0, state.acknowledged_batch) & !(head.own_batches | head.named_stream_logs);
        find_first_violation([
            (
                stream.logs & !(stream.embedded_log | state.stored_logs) != 0,
                "the stream's head names a missing log",
            ),
            (state.has_late_commit, "a stream committed a batch after its attachment had ended"),
            (
                head.named_stream_logs & !state.stored_logs != 0,
                "the head names a missing stream log",
            ),
            (
                state.successor == Successor::Serving && missing != 0,
                "an owner serves without an acknowledged write",
            ),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.successor == Successor::Serving
            && state.acknowledged_batch == BATCH_COUNT
            && state.stream.head.last_batch == BATCH_COUNT
            && state.stored_logs == 0
    }
}
