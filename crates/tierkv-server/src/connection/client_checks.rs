//! Lets a running command find out whether its client still waits for the reply (A6, J1).

use std::task::{Context, Poll};

use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::arrivals::{Arrival, ArrivalTracker};
use super::{RequestBatch, WriteGate};

/// The most requests that share one check of the socket.
const MAX_REQUEST_COUNT: usize = 512;

/// The command's end of the channel.
pub(crate) struct ClientChecker {
    sender: mpsc::Sender<oneshot::Sender<bool>>,
    /// Every check from this time on returns false.
    pub deadline: Instant,
}

impl ClientChecker {
    /// Returns whether, at some time after this call, the connection was open and took writes.
    pub async fn is_client_waiting(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        let check = async { self.sender.send(sender).await.is_ok() && receiver.await == Ok(true) };
        timeout_at(self.deadline, check).await == Ok(true)
    }
}

/// The connection's end of the channel.
pub(crate) struct ClientChecks {
    receiver: mpsc::Receiver<oneshot::Sender<bool>>,
    /// The requests that precede the running check for a close.
    requests: Vec<oneshot::Sender<bool>>,
    arrival: Arrival,
    deadline: Instant,
}

impl ClientChecks {
    pub fn new(batch: &RequestBatch, deadline: Instant) -> (Box<Self>, ClientChecker) {
        let (sender, receiver) = mpsc::channel(MAX_REQUEST_COUNT);
        let checks = Self { receiver, requests: Vec::new(), arrival: batch.arrival, deadline };
        (Box::new(checks), ClientChecker { sender, deadline })
    }

    pub(super) fn has_command_ended(&self) -> bool {
        self.receiver.is_closed()
    }

    /// Returns whether a check started or ended.
    pub(super) fn poll_requests(
        &mut self,
        context: &mut Context<'_>,
        gate: &mut WriteGate,
        arrivals: &ArrivalTracker,
    ) -> bool {
        if gate.needs_close_check() {
            false
        } else if !self.requests.is_empty() {
            let is_waiting = !arrivals.refresh_arrival(self.arrival).is_connection_closed
                && gate.check_age(Instant::now(), self.deadline).is_ok();
            for request in self.requests.drain(..) {
                // The request may have timed out.
                let _ = request.send(is_waiting);
            }
            true
        } else if let Poll::Ready(1..) =
            self.receiver.poll_recv_many(context, &mut self.requests, MAX_REQUEST_COUNT)
        {
            gate.request_close_check(self.arrival);
            true
        } else {
            false
        }
    }
}
