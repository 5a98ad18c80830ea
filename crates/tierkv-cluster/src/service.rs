//! The peer thread: it handles the messages to the peer address that no worker has answered.
//!
//! Heartbeats, confirmations and revocations are answered at once. Requests that wait for anything
//! become tasks, and gossip goes to a control task.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_runtime::{Task, TaskClass};
use tierkv_store::Method;
use tokio::sync::mpsc;

use crate::clients::{self, PeerReply};
use crate::inbox::Inbox;
use crate::message::{Body, Confirm, MessageVersion};
use crate::node::Node;
use crate::rpc::Origin;
use crate::{detector, gossip, handover, health, slowness, store_access};

/// Further requests are dropped, and their senders repeat them. Probes get the upper half.
const RUNNING_REQUEST_LIMIT: usize = 1024;
const HEAD_READ_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct PeerService {
    node: Arc<Node>,
    gossip: mpsc::Sender<(Origin, Body)>,
    /// Repeats of these requests are ignored.
    running_requests: BTreeSet<Origin>,
    request_tasks: FuturesUnordered<Task<Origin>>,
    running_head_reads: BTreeSet<NamespaceId>,
    head_read_tasks: FuturesUnordered<Task<NamespaceId>>,
}

impl PeerService {
    pub async fn run(node: Arc<Node>, gossip: mpsc::Sender<(Origin, Body)>) {
        let _detector = node.env.spawn(TaskClass::Current, detector::monitor_peers(node.clone()));
        let _ticker = node.env.spawn(TaskClass::Current, health::run_ticker(node.clone()));
        let _slowness = node.env.spawn(TaskClass::Current, slowness::watch_slowness(node.clone()));
        let mut service = Self {
            node: node.clone(),
            gossip,
            running_requests: BTreeSet::new(),
            request_tasks: FuturesUnordered::new(),
            running_head_reads: BTreeSet::new(),
            head_read_tasks: FuturesUnordered::new(),
        };
        let mut inbox = Inbox::new(node.clone());
        loop {
            tokio::select! {
                biased;
                Some(origin) = service.request_tasks.next() => {
                    service.running_requests.remove(&origin);
                }
                Some(namespace) = service.head_read_tasks.next() => {
                    service.running_head_reads.remove(&namespace);
                }
                (origin, body) = inbox.receive_message() => service.handle_message(origin, body),
            }
        }
    }

    fn handle_message(&mut self, origin: Origin, body: Body) {
        let node = self.node.clone();
        match body {
            Body::Pong(_) | Body::Outcome(_) | Body::Report(_) | Body::ClearToken(_) => {
                node.silent_tick_count.store(0, Ordering::Relaxed);
                node.rpc.deliver_reply(origin, body);
            }
            Body::Update(_) | Body::Sync(_) | Body::SyncReply(_) => {
                let _ = self.gossip.try_send((origin, body));
            }
            // Only a worker's socket expects these.
            Body::Verdicts(_) | Body::Votes(_) => {}
            _ if node.is_stopped() => {}
            _ => {
                if node.is_reported_failed.load(Ordering::Relaxed) && !origin.is_anonymous() {
                    gossip::refute_failure(&node);
                }
                if let Some(reply) = self.handle_request(&node, origin, body) {
                    node.rpc.reply(origin, reply);
                }
            }
        }
    }

    /// Returns the reply, unless a task sends it or the request is invalid.
    fn handle_request(&mut self, node: &Arc<Node>, origin: Origin, body: Body) -> Option<Body> {
        match body {
            Body::Confirm(round) => return Some(self.confirm_round(origin, &round)),
            Body::Ping(()) => return Some(Body::Pong(crate::clock_check::create_pong(node))),
            Body::Inspect(number) => {
                let namespace = node.parse_namespace(number)?;
                self.ensure_head_read(namespace);
                return Some(Body::Report(node.create_report(namespace)));
            }
            Body::Revoke(revoke) => {
                let namespace = node.parse_namespace(revoke.namespace)?;
                if is_bug_planted("stateless_consent")
                    && node.routes.read(namespace, |entry| entry.is_claiming)
                {
                    return Some(Body::Report(node.create_report(namespace)));
                }
                return Some(Body::Report(node.revoke_epochs_below(namespace, revoke.epoch)));
            }
            Body::Probe(key) => {
                self.start_task(
                    origin,
                    TaskClass::Current,
                    detector::probe_peer(node.clone(), key),
                );
            }
            Body::Handover(number) => {
                let namespace = node.parse_namespace(number)?;
                let handover = handover::hand_over(node.clone(), namespace, origin.sender.key);
                self.start_task(origin, TaskClass::Control, handover);
            }
            Body::Purge(number) => {
                let (namespace, engine) = (node.parse_namespace(number)?, node.engine.clone());
                // A superseded activation holds the replayed logs, and may still upload one of them.
                let is_claiming = node.routes.read(namespace, |entry| entry.is_claiming);
                let is_complete = !node.has_unreachable_cache();
                let purge = async move {
                    !is_claiming && engine.purge_caches(namespace).await.is_ok() && is_complete
                };
                self.start_task(origin, TaskClass::Control, purge);
            }
            Body::Client(request) => match clients::handle_request(node, origin, request)? {
                PeerReply::Immediate(reply) => return Some(reply),
                PeerReply::Deferred(task) => self.start_task(origin, TaskClass::Control, task),
            },
            Body::CheckStore(()) | Body::CheckUpload(()) => {
                let method =
                    if matches!(body, Body::CheckStore(())) { Method::Get } else { Method::Put };
                let check = store_access::answer_store_check(node.clone(), method);
                self.start_task(origin, TaskClass::Control, check);
            }
            _ => {}
        }
        None
    }

    fn confirm_round(&mut self, origin: Origin, round: &Confirm) -> Body {
        let votes = self.node.vote_on_round(round);
        for entry in round.entries.iter().filter(|_| votes.revocation_count.is_some()) {
            if let Some(namespace) = self.node.parse_namespace(entry.namespace) {
                self.ensure_head_read(namespace);
            }
        }
        match origin.sender.version {
            MessageVersion::Legacy => Body::Verdicts(votes.verdicts),
            _ => Body::Votes(votes),
        }
    }

    /// Starts the head read that precedes a restarted witness's votes (N2), unless it has finished or is running.
    fn ensure_head_read(&mut self, namespace: NamespaceId) {
        if self.node.get_witness_state(namespace).has_read_head()
            || !self.running_head_reads.insert(namespace)
        {
            return;
        }
        let node = self.node.clone();
        self.head_read_tasks.push(self.node.env.spawn(TaskClass::Control, async move {
            let permit = node.acquisitions.acquire().await;
            let result = node.read_checked_head(namespace).await;
            drop(permit);
            if let Err(error) = result {
                tracing::debug!(namespace, %error, "a witness cannot read the head");
                tokio::time::sleep(HEAD_READ_RETRY_DELAY).await;
            }
            namespace
        }));
    }

    fn start_task(
        &mut self,
        origin: Origin,
        class: TaskClass,
        handler: impl Future<Output = bool> + Send + 'static,
    ) {
        let limit = RUNNING_REQUEST_LIMIT / if class == TaskClass::Current { 1 } else { 2 };
        if self.running_requests.len() < limit && self.running_requests.insert(origin) {
            let node = self.node.clone();
            self.request_tasks.push(self.node.env.spawn(class, async move {
                let outcome = handler.await;
                node.rpc.reply(origin, Body::Outcome(outcome));
                origin
            }));
        }
    }
}
