//! The commits that this node remembers of each namespace, and their check by its owner (T5).
//!
//! A node replaces a remembered commit only by that of an owner whose history includes it. An owner that
//! lacks one stops, and claims refuse its head. The owner decides, so a damaged head stops no healthy one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use tierkv_engine::{KnownCommit, Namespace};
use tierkv_format::{Manifest, NamespaceId, Term};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::sleep;

use super::latest_commits::LatestCommit;
use super::revocation::end_term;
use super::state::Ownership;
use super::witness::HeadError;
use crate::hash::{NodeKey, hash_node_id};
use crate::transport::{Attempts, Body, CommitList, MAX_COMMIT_COUNT};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const ATTEMPTS: Attempts = Attempts::new(2, 200);
/// The most commits that a node remembers of one namespace.
const MAX_REMEMBERED_COUNT: usize = 8;
/// In a larger cluster, only the witnesses of a namespace ask for its first commit.
const MAX_SMALL_CLUSTER_SIZE: usize = 64;

/// The check would hide all but the first of these bugs from their tests.
fn is_check_disabled() -> bool {
    is_bug_planted("guard_compares_only_sequences")
        || is_bug_planted("drop_keeps_attachment")
        || is_bug_planted("evacuate_restored_head")
        || is_bug_planted("no_commit_confirmation")
        || is_bug_planted("stream_commits_not_counted")
}

#[derive(Default)]
struct RememberedCommits {
    /// None includes another. Only the first is saved and reported, so a missing one is moved there.
    commits: Vec<KnownCommit>,
    /// The known sequence at which an owner was last found to include all of `commits`.
    checked_sequence: Option<u64>,
}

impl RememberedCommits {
    /// Returns whether no earlier commit included `commit`.
    fn add_commit(&mut self, commit: KnownCommit) -> bool {
        let including_index = self.commits.iter().position(|each| each.includes_commit(&commit));
        let index = including_index.unwrap_or_else(|| {
            let included_index = self.commits.iter().position(|each| commit.includes_commit(each));
            let index = included_index.unwrap_or(self.commits.len().min(MAX_REMEMBERED_COUNT - 1));
            self.commits.resize(self.commits.len().max(index + 1), commit);
            self.commits[index] = commit;
            index
        });
        if commit.is_missing {
            self.commits[index].is_missing = true;
            self.commits[..=index].rotate_right(1);
        }
        including_index.is_none()
    }

    /// Replaces `checked` by `current`, whose owner includes them.
    fn replace_commits(&mut self, checked: &[KnownCommit], current: KnownCommit, sequence: u64) {
        self.commits.retain(|each| !checked.contains(each));
        self.add_commit(current);
        self.checked_sequence = (self.commits == [current]).then_some(sequence);
    }
}

pub(super) struct KnownCommits(Box<[Mutex<RememberedCommits>]>);

impl KnownCommits {
    pub fn new(namespace_count: u16) -> Self {
        Self((0..namespace_count).map(|_| Mutex::default()).collect())
    }

    fn lock_entry(&self, namespace: NamespaceId) -> MutexGuard<'_, RememberedCommits> {
        self.0[usize::from(namespace)].lock()
    }

    pub fn list_commits(&self, namespace: NamespaceId) -> Vec<KnownCommit> {
        self.lock_entry(namespace).commits.clone()
    }

    /// Returns the commit that this node saves and reports.
    pub fn get_first_commit(&self, namespace: NamespaceId) -> Option<KnownCommit> {
        self.lock_entry(namespace).commits.first().copied()
    }
}

impl Ownership {
    /// Remembers a commit from a peer or from an earlier process.
    pub(super) fn remember_commit(&self, commit: KnownCommit) {
        let Some(namespace) = self.node.parse_namespace(commit.namespace) else { return };
        if commit.sequence > 0 && !is_check_disabled() {
            self.membership.observe_sequence(namespace, commit.sequence);
            let mut entry = self.known_commits.lock_entry(namespace);
            if entry.add_commit(commit) {
                entry.checked_sequence = None;
            }
        }
    }

    /// Returns whether the repair that `epoch` and `sequence` continue precedes `commit`.
    fn follows_repair(&self, commit: &KnownCommit, epoch: u64, sequence: u64) -> bool {
        let commit = LatestCommit { sequence: commit.sequence, time_ms: commit.time_ms };
        self.is_repaired_before(epoch, sequence, commit)
    }

    /// Returns one of `commits` that `head` lacks. That proves a rollback only if they preceded its read.
    pub(super) fn find_missing_commit(
        &self,
        head: &Manifest,
        commits: &[KnownCommit],
    ) -> Option<KnownCommit> {
        commits.iter().copied().find(|commit| {
            commit.is_missing_from(head) || self.follows_repair(commit, head.epoch, head.sequence)
        })
    }

    /// Fails if `head` lacks one of `commits`, which were known before its read.
    pub(super) async fn check_history(
        &self,
        head: &Manifest,
        commits: &[KnownCommit],
    ) -> Result<(), HeadError> {
        let Some(commit) = self.find_missing_commit(head, commits) else { return Ok(()) };
        self.node.counters.rollbacks_refused_total.inc();
        self.remember_commit(KnownCommit { is_missing: true, ..commit });
        let owner_id = head.owner.iter().map(|owner| &owner.node_id);
        let keys = owner_id.chain(&head.witnesses).map(|node_id| hash_node_id(node_id)).collect();
        self.report_rollback(head.namespace as NamespaceId, keys, head.get_open_term()).await;
        Err(HeadError::MissingCommit { known_sequence: commit.sequence })
    }

    /// Sends the remembered commits to the nodes `keys`, which later claimants ask, and ends the reads of
    /// the replica of `term`.
    pub(super) async fn report_rollback(
        &self,
        namespace: NamespaceId,
        keys: Vec<NodeKey>,
        term: Option<&Term>,
    ) {
        let peers = self.membership.list_peers(|peer| keys.contains(&peer.key));
        let commits = self.known_commits.list_commits(namespace);
        self.transport.notify(&peers, Body::CheckCommits(CommitList { commits }));
        if let Some(term) = term.filter(|_| !is_bug_planted("rollback_keeps_term")) {
            // Each later refusal of the head repeats this.
            let _ = end_term(self, namespace, term, false).await;
        }
    }

    /// Returns the current commit of `owned` if its history includes all of `commits`. Otherwise it stops serving.
    fn check_owner(&self, owned: &Namespace, commits: &[KnownCommit]) -> Option<KnownCommit> {
        let current = owned.get_known_commit();
        let missing = commits.iter().find(|commit| {
            owned.lacks_commit(commit)
                || self.follows_repair(commit, current.epoch, current.sequence)
        });
        let Some(missing) = missing else { return Some(current) };
        if owned.is_serving() && !is_bug_planted("owner_ignores_missing_commit") {
            record_probe("cluster.owner_lacks_commit");
            tracing::warn!(
                namespace = owned.get_id(),
                known_sequence = missing.sequence,
                "a node remembers a commit that this owner lacks, so it stops serving"
            );
            self.remember_commit(KnownCommit { is_missing: true, ..*missing });
            owned.fence();
        }
        None
    }

    /// Remembers the current commit of `owned`, unless it lacks a remembered one.
    pub(super) fn record_owned_commit(&self, owned: &Namespace) {
        let commits = self.known_commits.list_commits(owned.get_id());
        if let Some(current) = self.check_owner(owned, &commits).filter(|_| !is_check_disabled()) {
            let mut entry = self.known_commits.lock_entry(owned.get_id());
            entry.replace_commits(&commits, current, current.sequence);
        }
    }

    /// Returns for each commit of `request` the owner's current one, or an empty one unless this node
    /// serves a history that includes it.
    pub fn answer_commit_check(&self, request: &CommitList) -> CommitList {
        let check_commit = |commit: &KnownCommit| {
            let owned = self.routes.get_owned(self.node.parse_namespace(commit.namespace)?);
            let current = (owned.filter(|owned| owned.namespace.is_serving()))
                .and_then(|owned| self.check_owner(&owned.namespace, &[*commit]));
            if current.is_none() {
                self.remember_commit(*commit);
            }
            current
        };
        let commits = request.commits.iter().take(MAX_COMMIT_COUNT);
        CommitList { commits: commits.map(|each| check_commit(each).unwrap_or_default()).collect() }
    }

    /// Returns, for each live owner or next claimant, the commits that it has not checked.
    fn list_unchecked_commits(&self) -> BTreeMap<NodeKey, Vec<KnownCommit>> {
        let (layout, mut requests) = (self.placement.get_layout(), BTreeMap::<_, Vec<_>>::new());
        for namespace in self.node.list_namespaces() {
            let owner = self.membership.get_owner(namespace).filter(|key| {
                *key != self.node.key
                    && self.membership.get_member(*key).is_some_and(|owner| owner.is_live())
            });
            let recipient = owner.or(layout.get_target(namespace));
            let Some(recipient) = recipient.filter(|key| *key != self.node.key) else { continue };
            let known_sequence = self.membership.get_known_sequence(namespace);
            let is_held = self.routes.is_held(namespace);
            let entry = self.known_commits.lock_entry(namespace);
            if is_held || entry.checked_sequence >= Some(known_sequence) {
                continue;
            }
            let mut commits = entry.commits.clone();
            let needs_first_commit = owner.is_some_and(|key| {
                layout.live_count <= MAX_SMALL_CLUSTER_SIZE || layout.monitored.contains(&key)
            });
            if commits.is_empty() && needs_first_commit {
                commits.push(KnownCommit { namespace: namespace.into(), ..KnownCommit::default() });
            }
            requests.entry(recipient).or_default().extend(commits);
        }
        requests
    }

    async fn request_commit_check(&self, key: NodeKey, commits: &[KnownCommit]) -> Option<()> {
        let get_sequence =
            |commit: &KnownCommit| self.membership.get_known_sequence(commit.namespace as _);
        let known_sequences = Vec::from_iter(commits.iter().map(get_sequence));
        let request = Body::CheckCommits(CommitList { commits: commits.to_vec() });
        let recipient = self.membership.get_member(key)?;
        let Body::Commits(reply) = self.transport.call(&recipient, request, ATTEMPTS).await? else {
            return None;
        };
        for ((checked, current), sequence) in commits.iter().zip(reply.commits).zip(known_sequences)
        {
            if current.sequence > 0 && current.namespace == checked.namespace {
                let namespace = checked.namespace as NamespaceId;
                self.membership.observe_sequence(namespace, current.sequence);
                let mut entry = self.known_commits.lock_entry(namespace);
                entry.replace_commits(&[*checked], current, sequence.max(current.sequence));
            }
        }
        Some(())
    }
}

/// Has the owners check the remembered commits, and renews those that are outdated. An idle cluster sends nothing.
pub(crate) async fn check_commits_periodically(ownership: Arc<Ownership>) {
    while !is_check_disabled() {
        let (requests, mut checks) = (ownership.list_unchecked_commits(), Vec::new());
        for (key, commits) in &requests {
            for chunk in commits.chunks(MAX_COMMIT_COUNT) {
                checks.push(ownership.request_commit_check(*key, chunk));
            }
        }
        tokio::join!(biased; join_all(checks), sleep(CHECK_INTERVAL));
    }
}
