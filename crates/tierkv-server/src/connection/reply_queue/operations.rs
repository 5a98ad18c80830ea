//! The futures of the commands that could not be answered when they started, and what they cost.

use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::connection::commit_waits::CommitWait;
use crate::connection::confirmation_waits::FailedConfirmations;
use crate::failure::Failure;

/// An estimate of the memory of an operation's future and of its node in the set.
const OPERATION_BYTES: usize = 768;

pub(crate) type OperationResult = Result<Vec<u8>, Failure>;

/// The part of an operation that follows its loads.
pub(crate) struct RemainingOperation<F>(pub F);

pub(super) enum Completion {
    /// A write has its rows, and continues.
    Loads,
    Commit {
        waits: Vec<CommitWait>,
        failure: Option<Failure>,
    },
    Reply {
        sequence: u64,
        cost: Cost,
        result: OperationResult,
    },
    Confirmations {
        sequence: u64,
        failures: FailedConfirmations,
    },
}

/// What a running operation counts against the connection's limits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub request_bytes: usize,
    /// The number of keys whose values it loads in order to reply with them.
    pub read_count: usize,
}

enum Step {
    Loaded { read_count: usize, remainder: BoxFuture<'static, Step> },
    Finished(Completion),
}

#[derive(Default)]
pub(super) struct Operations {
    futures: FuturesUnordered<BoxFuture<'static, Step>>,
    /// It includes the commands that wait without a future.
    running_cost: Cost,
    loading_write_count: usize,
}

impl Operations {
    #[inline]
    pub fn get_running_cost(&self) -> Cost {
        self.running_cost
    }

    #[inline]
    pub fn get_loading_write_count(&self) -> usize {
        self.loading_write_count
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.futures.len() * OPERATION_BYTES
    }

    #[inline]
    pub fn add_cost(&mut self, cost: Cost) {
        self.running_cost.request_bytes += cost.request_bytes;
        self.running_cost.read_count += cost.read_count;
    }

    #[inline]
    pub fn subtract_cost(&mut self, cost: Cost) {
        self.running_cost.request_bytes -= cost.request_bytes;
        self.running_cost.read_count -= cost.read_count;
    }

    pub fn add_operation(&mut self, operation: impl Future<Output = Completion> + Send + 'static) {
        self.futures.push(operation.map(Step::Finished).boxed());
    }

    /// Adds the write of entry `sequence`, whose `cost.read_count` applies only until `load` ends.
    pub fn add_loading_write<F: Future<Output = OperationResult> + Send + 'static>(
        &mut self,
        sequence: u64,
        mut cost: Cost,
        load: impl Future<Output = RemainingOperation<F>> + Send + 'static,
    ) {
        let read_count = std::mem::take(&mut cost.read_count);
        self.loading_write_count += read_count;
        self.futures.push(Box::pin(load.map(move |RemainingOperation(operation)| {
            let finish = move |result| Step::Finished(Completion::Reply { sequence, cost, result });
            Step::Loaded { read_count, remainder: operation.map(finish).boxed() }
        })));
    }

    #[inline]
    pub fn take_completion(&mut self, context: &mut Context<'_>) -> Option<Completion> {
        if self.futures.is_empty() {
            return None;
        }
        let Poll::Ready(step) = self.futures.poll_next_unpin(context) else { return None };
        Some(match step? {
            Step::Finished(completion) => completion,
            Step::Loaded { read_count, remainder } => {
                self.running_cost.read_count -= read_count;
                self.loading_write_count -= read_count;
                self.futures.push(remainder);
                Completion::Loads
            }
        })
    }
}
