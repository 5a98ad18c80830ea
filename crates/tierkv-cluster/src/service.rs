//! The peer thread: it handles the messages to the peer address that no worker has answered.
//!
//! Heartbeats, confirmations and revocations are answered at once. Requests that wait for anything
//! become tasks, and gossip goes to a control task.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_runtime::{Task, TaskClass};
use tierkv_store::Method;
use tokio::sync::mpsc;

use crate::clients::{PeerReply, measure_usage};
use crate::health::{
    answer_connect_check, answer_link_check, answer_store_check, create_pong, monitor_peers,
    probe_peer, watch_isolation, watch_slowness,
};
use crate::membership::Inbox;
use crate::ownership::hand_over_namespace;
use crate::parts::Parts;
use crate::transport::{Body, Confirm, Origin};

/// Further requests are dropped, and their senders repeat them. Probes get the upper half.
const RUNNING_REQUEST_LIMIT: usize = 1024;
const HEAD_READ_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct PeerService {
    parts: Arc<Parts>,
    gossip: mpsc::Sender<(Origin, Body)>,
    /// Repeats of these requests are ignored.
    running_requests: BTreeSet<Origin>,
    request_tasks: FuturesUnordered<Task<Origin>>,
    running_head_reads: BTreeSet<NamespaceId>,
    head_read_tasks: FuturesUnordered<Task<NamespaceId>>,
}

impl PeerService {
    pub async fn run(parts: Arc<Parts>, gossip: mpsc::Sender<(Origin, Body)>) {
        let _detector =
            parts.node.env.spawn(TaskClass::Current, monitor_peers(parts.health.clone()));
        let _isolation =
            parts.node.env.spawn(TaskClass::Current, watch_isolation(parts.health.clone()));
        let _slowness =
            parts.node.env.spawn(TaskClass::Current, watch_slowness(parts.health.clone()));
        let mut service = Self {
            parts: parts.clone(),
            gossip,
            running_requests: BTreeSet::new(),
            request_tasks: FuturesUnordered::new(),
            running_head_reads: BTreeSet::new(),
            head_read_tasks: FuturesUnordered::new(),
        };
        let mut inbox = Inbox::new(parts.membership.clone());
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
        let parts = self.parts.clone();
        match body {
            Body::Pong(_)
            | Body::Outcome(_)
            | Body::Report(_)
            | Body::Usage(_)
            | Body::Reports(_)
            | Body::Commits(_)
            | Body::ConnectVote(_)
            | Body::LostWatchPage(_)
            | Body::ClearToken(_) => {
                parts.membership.record_peer_reply();
                parts.transport.deliver_reply(origin, body);
            }
            Body::Update(_) | Body::Sync(_) | Body::SyncReply(_) => {
                let _ = self.gossip.try_send((origin, body));
            }
            Body::Votes(_) | Body::Marks(_) => parts.transport.deliver_reply(origin, body),
            _ if parts.membership.is_stopped() => {}
            _ => {
                if parts.membership.is_reported_failed() && !origin.is_anonymous() {
                    parts.membership.refute_failure();
                }
                if let Some(reply) = self.handle_request(&parts, origin, body) {
                    parts.transport.reply(origin, reply);
                }
            }
        }
    }

    /// Returns the reply, unless a task sends it or the request is invalid.
    fn handle_request(&mut self, parts: &Arc<Parts>, origin: Origin, body: Body) -> Option<Body> {
        match body {
            Body::Confirm(round) => return Some(self.confirm_round(&round)),
            Body::ReadMarks(round) => {
                return Some(Body::Marks(parts.ownership.report_marks(&round)));
            }
            Body::Ping(()) => return Some(Body::Pong(create_pong(&parts.health))),
            Body::Inspect(number) => {
                let namespace = parts.node.parse_namespace(number)?;
                self.ensure_head_read(namespace);
                return Some(Body::Report(parts.ownership.create_report(namespace)));
            }
            Body::Revoke(revoke) => {
                let namespace = parts.node.parse_namespace(revoke.namespace)?;
                if is_bug_planted("stateless_consent")
                    && parts.ownership.routes.read(namespace, |entry| entry.is_claiming)
                {
                    return Some(Body::Report(parts.ownership.create_report(namespace)));
                }
                return Some(Body::Report(parts.ownership.apply_revocation(namespace, revoke)));
            }
            Body::FetchReports(list) => {
                return parts.ownership.create_sequence_reports(&list).map(Body::Reports);
            }
            Body::CheckCommits(list) => {
                return Some(Body::Commits(parts.ownership.answer_commit_check(&list)));
            }
            Body::LostWatches(list) => {
                parts.lost_watches.receive_losses(list);
                return Some(Body::Outcome(true));
            }
            Body::FetchLostWatches(index) => {
                return Some(Body::LostWatchPage(parts.lost_watches.read_page(index)));
            }
            Body::LinkFailure(()) => {
                parts.membership.link_health.receive_report();
                return Some(Body::Outcome(true));
            }
            Body::LinkDelay(()) => parts.membership.link_health.delay_reported.notify_one(),
            Body::CheckConnect(()) => {
                let check = answer_connect_check(parts.health.clone(), origin.sender.key);
                let reply = async { Body::ConnectVote(check.await.into()) };
                self.start_reply_task(origin, TaskClass::Control, reply);
            }
            Body::CheckLink(()) => {
                let check = answer_link_check(parts.health.clone(), origin.sender.key);
                self.start_task(origin, TaskClass::Control, check);
            }
            Body::MeasureUsage(()) => {
                let parts = self.parts.clone();
                let measurement = async move { Body::Usage(measure_usage(&parts.clients)) };
                self.start_reply_task(origin, TaskClass::Control, measurement);
            }
            Body::Probe(key) => {
                self.start_task(origin, TaskClass::Current, probe_peer(parts.health.clone(), key));
            }
            Body::Handover(number) => {
                let namespace = parts.node.parse_namespace(number)?;
                let handover =
                    hand_over_namespace(parts.ownership.clone(), namespace, origin.sender.key);
                self.start_task(origin, TaskClass::Control, handover);
            }
            Body::Purge(number) => {
                let (namespace, engine) =
                    (parts.node.parse_namespace(number)?, parts.node.engine.clone());
                // A superseded activation holds the replayed logs, and may still upload one of them.
                let is_claiming = parts.ownership.routes.read(namespace, |entry| entry.is_claiming);
                let is_complete = !parts.membership.has_unreachable_cache();
                let purge = async move {
                    !is_claiming
                        && engine.purge_caches(namespace).await.is_ok()
                        && engine.fence_late_uploads(namespace).await.is_ok()
                        && is_complete
                };
                self.start_task(origin, TaskClass::Control, purge);
            }
            Body::Client(request) => {
                match crate::clients::handle_request(&parts.clients, request)? {
                    PeerReply::Immediate(reply) => return Some(reply),
                    PeerReply::Deferred(task) => self.start_task(origin, TaskClass::Control, task),
                }
            }
            Body::CheckStore(()) | Body::CheckUpload(()) => {
                let method =
                    if matches!(body, Body::CheckStore(())) { Method::Get } else { Method::Put };
                let check = answer_store_check(parts.health.clone(), method);
                self.start_task(origin, TaskClass::Control, check);
            }
            _ => {}
        }
        None
    }

    fn confirm_round(&mut self, round: &Confirm) -> Body {
        let votes = self.parts.ownership.vote_on_round(round);
        for entry in round.entries.iter().filter(|_| votes.revocation_count.is_some()) {
            if let Some(namespace) = self.parts.node.parse_namespace(entry.namespace) {
                self.ensure_head_read(namespace);
            }
        }
        Body::Votes(votes)
    }

    /// Starts the head read that precedes a restarted witness's votes, unless it has finished or is running.
    fn ensure_head_read(&mut self, namespace: NamespaceId) {
        if self.parts.ownership.has_read_head(namespace)
            || !self.running_head_reads.insert(namespace)
        {
            return;
        }
        let parts = self.parts.clone();
        self.head_read_tasks.push(self.parts.node.env.spawn(TaskClass::Control, async move {
            if let Err(error) = parts.ownership.read_head_with_permit(namespace).await {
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
        self.start_reply_task(origin, class, async { Body::Outcome(handler.await) });
    }

    fn start_reply_task(
        &mut self,
        origin: Origin,
        class: TaskClass,
        handler: impl Future<Output = Body> + Send + 'static,
    ) {
        let limit = RUNNING_REQUEST_LIMIT / if class == TaskClass::Current { 1 } else { 2 };
        if self.running_requests.len() < limit && self.running_requests.insert(origin) {
            let parts = self.parts.clone();
            self.request_tasks.push(self.parts.node.env.spawn(class, async move {
                parts.transport.reply(origin, handler.await);
                origin
            }));
        }
    }
}
