//! Receives the datagrams of the peer socket, and passes on only new ones from registered processes.
//!
//! A message from an unknown process is held while its sender's registration is read.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::state::Membership;
use crate::hash::{NodeKey, hash_node_id};
use crate::transport::{AdmissionDecision, Body, MAX_DATAGRAM_BYTES, Origin, Received};

const CHECK_LIMIT: usize = 2048;
const HELD_MESSAGES_PER_CHECK: usize = 16;
/// When many nodes start, gossip admits most of them before their turn comes.
const READ_CONCURRENCY: usize = 8;
/// The time between two reads for a process that is not registered.
const RECHECK_DELAY: Duration = Duration::from_secs(1);

type ProcessKey = (NodeKey, u64);

pub(crate) struct Inbox {
    membership: Arc<Membership>,
    accepted: VecDeque<(Origin, Body)>,
    /// Has an entry for each of `checks`.
    held: BTreeMap<ProcessKey, Vec<Received>>,
    checks: FuturesUnordered<Task<ProcessKey>>,
    read_permits: Arc<Semaphore>,
}

impl Inbox {
    pub fn new(membership: Arc<Membership>) -> Self {
        let (accepted, held, checks) = Default::default();
        Self {
            membership,
            accepted,
            held,
            checks,
            read_permits: Arc::new(Semaphore::new(READ_CONCURRENCY)),
        }
    }

    /// Returns the next accepted message. Cancelling the call loses none.
    pub async fn receive_message(&mut self) -> (Origin, Body) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            if let Some(message) = self.accepted.pop_front() {
                return message;
            }
            // Timers must fire under a flood of messages, too.
            tokio::task::coop::consume_budget().await;
            let transport = &self.membership.transport;
            tokio::select! {
                biased;
                Some(process) = self.checks.next() => {
                    for message in self.held.remove(&process).unwrap_or_default() {
                        if self.try_accept(message).is_some() {
                            self.count_unknown_sender();
                        }
                    }
                }
                message = transport.receive_forwarded_message() => {
                    if let Some(message) = self.try_accept(message) {
                        self.hold_message(message);
                    }
                }
                (length, address) = poll_fn(|context| transport.get_peer_socket().poll_receive(context, &mut buffer)) => {
                    let message = transport.decode(address, &buffer[..length]);
                    if let Some(message) = message.and_then(|message| self.try_accept(message)) {
                        self.hold_message(message);
                    }
                }
            }
        }
    }

    /// Accepts or drops `message`, or returns it if its sender is unknown.
    fn try_accept(&mut self, message: Received) -> Option<Received> {
        if message.origin.is_anonymous() {
            if matches!(message.body, Body::Ping(())) {
                self.accepted.push_back((message.origin, message.body));
            }
            return None;
        }
        match self.membership.check_datagram(&message) {
            AdmissionDecision::UnknownSender if !is_bug_planted("accept_unregistered_sender") => {
                return Some(message);
            }
            AdmissionDecision::Replayed if !is_bug_planted("accept_replayed_datagram") => {
                record_probe("cluster.datagram_replayed");
                self.membership.node.counters.messages_replayed_total.inc();
                return None;
            }
            _ => {}
        }
        self.accepted.push_back((message.origin, message.body));
        None
    }

    fn hold_message(&mut self, mut message: Received) {
        let sender = message.origin.sender;
        let process = (sender.key, sender.process_id);
        let node_id =
            self.membership.get_member(sender.key).map(|member| member.node_id.clone()).or_else(
                || {
                    let mut records = message.body.get_members_mut()?.iter();
                    Some(
                        records
                            .find(|record| hash_node_id(&record.node_id) == sender.key)?
                            .node_id
                            .clone(),
                    )
                },
            );
        if let Some(node_id) = node_id {
            self.start_check(process, node_id);
        }
        match self.held.get_mut(&process) {
            Some(messages) if messages.len() < HELD_MESSAGES_PER_CHECK => messages.push(message),
            _ => self.count_unknown_sender(),
        }
    }

    fn start_check(&mut self, process: ProcessKey, node_id: String) {
        if self.held.len() == CHECK_LIMIT
            || self.held.contains_key(&process)
            || process.0 == self.membership.node.key
            || crate::config::validate_name("node_id", &node_id).is_err()
        {
            return;
        }
        self.held.insert(process, Vec::new());
        let (membership, permits) = (self.membership.clone(), self.read_permits.clone());
        self.checks.push(self.membership.node.env.spawn(TaskClass::Control, async move {
            let is_admitted = || membership.transport.is_admitted(process.0, process.1);
            let permit = permits.acquire().await;
            // The held messages may relay this record, which is then no longer new.
            if !is_admitted()
                && let Some(member) = membership.refresh_member(&node_id).await
                && member.process_id == process.1
            {
                membership.relay_queue.add_member(&member);
            }
            drop(permit);
            if !is_admitted() {
                sleep(RECHECK_DELAY).await;
            }
            process
        }));
    }

    fn count_unknown_sender(&self) {
        record_probe("cluster.unknown_sender");
        self.membership.node.counters.messages_foreign_total.inc();
    }
}
