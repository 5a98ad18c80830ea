//! Replaces the redirects that a client cannot follow safely with `UNAVAILABLE`.

use std::collections::VecDeque;

use tierkv_commands::CommandId;
use tierkv_runtime::instrument::record_probe;

use crate::failure::Failure;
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
    /// Set on the forwarding ports. Some clients resend each command that gets `MOVED` or `TRYAGAIN`
    /// by itself, in any order.
    pub refuses_redirects: bool,
    /// The client ends each watch, so every redirect of a watched slot can be refused until then.
    pub ends_watches: bool,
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
        let (slot, is_watch) =
            (label.slot, label.get_command().is_some_and(|command| command.id == CommandId::Watch));
        self.remove_spans_before(sequence);
        match failure {
            Failure::Redirect(_) => {}
            // Its code is `TRYAGAIN` too.
            Failure::StaleConnection if self.refuses_redirects => {
                return Failure::unavailable("this connection predates a failover; reconnect");
            }
            _ => return failure,
        }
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
        match self.refuses_redirects {
            true => Failure::unavailable("the owner of the slot is changing"),
            false => failure,
        }
    }
}
