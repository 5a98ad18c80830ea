//! Closes a connection between two pipelines, so that a load balancer can give it a restarted node.

use std::pin::Pin;
use std::task::Context;

use tokio::time::{Sleep, sleep_until};

use super::Connection;
use super::timers::{DRAIN_IDLE_TIME, MIN_PIPELINE_PART_BYTES};
use crate::connection::Transport;
use crate::entry_balance::EntryRegistration;

pub(super) struct Rebalance {
    pub registration: EntryRegistration,
    /// The size of the input when the connection was last idle, since its close was requested.
    idle_offset: Option<u64>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Rebalance {
    pub fn new(registration: EntryRegistration) -> Self {
        Self { registration, idle_offset: None, timer: None }
    }
}

impl<T: Transport> Connection<T> {
    /// Returns whether the connection starts to close. Unlike a drain, it interrupts nothing.
    #[inline]
    pub(super) fn poll_rebalance(&mut self, context: &mut Context<'_>) -> bool {
        let (Some(rebalance), session) = (&mut self.rebalance, &mut self.session) else {
            return false;
        };
        if !rebalance.registration.is_close_requested()
            || session.is_closing
            || self.reader.get_length() > 0
            || !session.replies.is_empty()
            || session.has_transaction_state()
        {
            return false;
        }
        let offset = self.reader.get_arrivals().get_read_offset();
        let pipeline_bytes = offset - rebalance.idle_offset.replace(offset).unwrap_or(offset);
        let may_repeat_writes =
            pipeline_bytes >= MIN_PIPELINE_PART_BYTES && session.write_gate.has_had_write();
        let idle_time = self.runner.get_last_command_time() + DRAIN_IDLE_TIME;
        let timer = rebalance.timer.insert(Box::pin(sleep_until(idle_time)));
        session.is_closing =
            (pipeline_bytes > 0 && !may_repeat_writes) || timer.as_mut().poll(context).is_ready();
        session.is_closing
    }
}
