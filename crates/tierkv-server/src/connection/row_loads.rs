//! The single-key reads of a connection that wait for one SSD read each.
//!
//! They share their batch's confirmation and one timer. A read that needs more, or whose disk is slow,
//! continues as an operation. See `journal/direct-ssd-reads.md`.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;

use futures::FutureExt;
use futures::future::BoxFuture;
use tierkv_cache::SLOW_READ_DURATION;
use tierkv_cluster::{NamespaceGuard, RoundTicket};
use tierkv_commands::{Command, OwnedArguments, Protocol, ReplyWriter, execute_read};
use tierkv_engine::RowLoad;
use tierkv_format::{Key, NamespaceId, Position};
use tokio::time::{Instant, Sleep, sleep_until};

use super::reply_queue::{Cost, OperationResult};
use super::router::Router;
use crate::handlers::read::{
    ReadDeadlines, StartedRead, create_renderer, create_reply_buffer, finish_read,
};
use crate::worker::Worker;

pub(crate) struct LoadingRead {
    pub load: RowLoad,
    pub namespace: NamespaceId,
    pub position: Position,
    pub command: &'static Command,
    pub arguments: OwnedArguments,
    pub protocol: Protocol,
    pub ticket: RoundTicket,
    pub start_time: Instant,
    pub deadlines: ReadDeadlines,
}

pub(super) enum LoadOutcome {
    /// It is valid only with the confirmation of its batch.
    Reply(Vec<u8>),
    /// It confirms ownership by itself.
    Operation(BoxFuture<'static, OperationResult>),
}

impl LoadingRead {
    #[inline]
    pub(super) fn get_cost(&self) -> Cost {
        Cost { request_bytes: self.arguments.get_size_bytes(), read_count: 1 }
    }

    /// Returns the time from which only an operation handles the read correctly.
    #[inline]
    fn get_deadline(&self) -> Instant {
        let deadlines = self.deadlines.client.into_iter().chain(self.deadlines.backlog);
        deadlines.fold(self.start_time + SLOW_READ_DURATION, Instant::min)
    }

    #[inline]
    fn finish_load(self, worker: &Arc<Worker>, guard: &NamespaceGuard) -> LoadOutcome {
        let cost = self.get_cost();
        let Self { mut load, position, command, arguments, protocol, .. } = self;
        let bytes = command.get_keys(arguments.view()).next().expect("the command has one key");
        let (namespace, key) = (guard.get_namespace(), Key { position, bytes });
        let reply = namespace.try_finish_read(&mut load, key, |record, now_ms| {
            let mut reply = create_reply_buffer(record.map_or(0, |row| row.get_value().len()));
            let mut writer = ReplyWriter::new(&mut reply, protocol);
            execute_read(command, arguments.view(), &[record], now_ms, &mut writer);
            reply
        });
        if let Some(reply) = reply {
            return LoadOutcome::Reply(reply);
        }
        let read = StartedRead {
            read: namespace.resume_read(load, key, self.start_time),
            confirmation: guard.join_confirmation(self.ticket),
            guard: guard.clone(),
        };
        let render = create_renderer(command, arguments);
        let operation = finish_read(worker.clone(), protocol, read, cost, self.deadlines, render);
        LoadOutcome::Operation(operation.boxed())
    }
}

#[derive(Default)]
pub(super) struct RowLoads {
    /// With their sequence numbers, oldest first.
    reads: VecDeque<(u64, LoadingRead)>,
    /// The length of the prefix of `reads` that has its pages or is overdue.
    ready_count: usize,
    /// Expires at the earliest deadline of a read without its pages. All reads are overdue then.
    timer: Option<Pin<Box<Sleep>>>,
}

impl RowLoads {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.reads.capacity() * size_of::<(u64, LoadingRead)>()
    }

    #[inline]
    pub fn add_read(&mut self, sequence: u64, read: LoadingRead) {
        self.reads.push_back((sequence, read));
    }

    pub fn poll_reads(&mut self, context: &mut Context<'_>) {
        let (first_index, mut deadline) = (self.ready_count, None);
        for (index, (_, read)) in (first_index..).zip(self.reads.range_mut(first_index..)) {
            let is_ready = read.load.poll_pages(context).is_ready();
            self.ready_count += usize::from(is_ready && index == self.ready_count);
            if !is_ready {
                deadline = deadline.into_iter().chain([read.get_deadline()]).min();
            }
        }
        if let Some(deadline) = deadline {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
            if timer.deadline() != deadline {
                timer.as_mut().reset(deadline);
            }
            if timer.poll_unpin(context).is_pending() {
                return;
            }
        }
        (self.ready_count, self.timer) = (self.reads.len(), None);
    }

    /// Removes the oldest read if it is ready. Also returns its sequence number and its cost.
    #[inline]
    pub fn take_outcome(
        &mut self,
        worker: &Arc<Worker>,
        router: &Router,
    ) -> Option<(u64, Cost, LoadOutcome)> {
        self.ready_count = self.ready_count.checked_sub(1)?;
        let (sequence, read) = self.reads.pop_front().expect("ready_count is at most the length");
        let guard = router.get_guard(read.namespace);
        Some((sequence, read.get_cost(), read.finish_load(worker, guard)))
    }
}
