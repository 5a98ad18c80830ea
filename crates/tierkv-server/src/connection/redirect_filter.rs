//! Replaces the redirects that a client cannot follow safely with `UNAVAILABLE`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tierkv_commands::{CommandId, CommandKind, Role};
use tierkv_runtime::instrument::record_probe;

use crate::failure::{Failure, Redirect};
use crate::monitoring::CommandLabel;

/// The commands from a `WATCH` to the one that ends it, by their sequence numbers in the reply queue.
struct WatchSpan {
    slot: u16,
    first_sequence: u64,
    last_sequence: u64,
    /// The next redirect would make the client send its transaction to a node without the watch. Only
    /// one is refused, because the `WATCH` of the next attempt must reach the new owner.
    refuses_next_redirect: bool,
}

#[derive(Default)]
pub(crate) struct RedirectFilter {
    /// The client resends each command by itself after `TRYAGAIN`, in any order.
    pub refuses_try_again: bool,
    /// The client ends each watch, so every redirect of a watched slot can be refused until then.
    pub ends_watches: bool,
    /// If present, a connection that predates a failover is redirected to this node itself.
    pub local_address: Option<Arc<str>>,
    /// The client may resend a read to a replica port, where it passes an earlier write.
    pub has_separate_read_port: bool,
    /// With `has_separate_read_port`, the slots on which the current pipeline has a redirected write.
    written_slots: BTreeSet<u16>,
    /// In the order of their sequence numbers.
    spans: VecDeque<WatchSpan>,
}

impl RedirectFilter {
    pub fn begin_watch(&mut self, slot: u16, first_sequence: u64) {
        let last_sequence = u64::MAX;
        self.spans.push_back(WatchSpan {
            slot,
            first_sequence,
            last_sequence,
            refuses_next_redirect: true,
        });
    }

    /// Ends the open span at `last_sequence`. Replies below `unsent_sequence` have been sent.
    pub fn end_watch(&mut self, last_sequence: u64, unsent_sequence: u64) {
        if let Some(span) = self.spans.back_mut() {
            span.last_sequence = span.last_sequence.min(last_sequence);
        }
        self.remove_spans_before(unsent_sequence);
    }

    fn remove_spans_before(&mut self, sequence: u64) {
        self.spans.drain(..self.spans.partition_point(|span| span.last_sequence < sequence));
    }

    /// Returns the error to send for the command `sequence`. Call it in the order of the replies.
    pub(super) fn filter_failure(
        &mut self,
        sequence: u64,
        label: CommandLabel,
        failure: Failure,
    ) -> Failure {
        let failure = self.filter_redirect(sequence, label, failure);
        if self.has_separate_read_port
            && let (Failure::Redirect(_), Some(slot), Some(command)) =
                (&failure, label.slot, label.get_command())
        {
            if command.role == Role::Write {
                self.written_slots.insert(slot);
            } else if command.kind == CommandKind::Read && self.written_slots.contains(&slot) {
                return Failure::unavailable(
                    "an earlier write to the slot was redirected; await it first",
                );
            }
        }
        failure
    }

    pub(super) fn end_pipeline(&mut self) {
        self.written_slots.clear();
    }

    fn filter_redirect(&mut self, sequence: u64, label: CommandLabel, failure: Failure) -> Failure {
        let (slot, is_watch) =
            (label.slot, label.get_command().is_some_and(|command| command.id == CommandId::Watch));
        self.remove_spans_before(sequence);
        let redirect = match &failure {
            Failure::Redirect(redirect) => redirect,
            // Its code is `TRYAGAIN` too.
            Failure::StaleConnection if self.refuses_try_again => {
                return match self
                    .local_address
                    .clone()
                    .filter(|_| slot.is_some() && self.spans.is_empty())
                {
                    Some(address) => Failure::Redirect(Redirect::Moved(address)),
                    None => Failure::unavailable("this connection predates a failover; reconnect"),
                };
            }
            _ => return failure,
        };
        if let Some(span) = self.spans.front_mut()
            && span.first_sequence <= sequence
            && Some(span.slot) == slot
            && (std::mem::take(&mut span.refuses_next_redirect)
                || sequence == span.last_sequence
                || (self.ends_watches && !is_watch))
        {
            record_probe("server.watched_redirect_refused");
            return Failure::for_lost_watch();
        }
        match redirect {
            Redirect::TryAgain if self.refuses_try_again => {
                Failure::unavailable("the owner of the slot is changing")
            }
            _ => failure,
        }
    }
}
