//! Asks live peers for the manifest numbers that they know, if no named process answers (T1).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_format::{Feature, NamespaceId};
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::state::Ownership;
use crate::membership::Member;
use crate::transport::{
    Attempts, Body, MAX_COMMIT_COUNT, NamespaceList, NamespaceReport, ReportList, Revoke,
};

/// Outlasts the time for which peers ignore a new process.
const PEER_ATTEMPTS: Attempts = Attempts::new(8, 250);
/// The most peers that a claimant asks for their sequences.
const PEER_LIMIT: usize = 64;
/// The takeovers that start within this time share their requests.
const BATCH_DELAY: Duration = Duration::from_millis(25);
/// So many reports without a commit fit one datagram. Release 0.3.0 asks for that many.
const NAMESPACES_PER_REQUEST: usize = 24;

#[derive(Default)]
struct RequestBatch {
    namespaces: Mutex<Vec<NamespaceId>>,
    completion: OnceCell<()>,
}

/// Holds the batch whose requests have not started.
#[derive(Default)]
pub(super) struct SequenceRequests(Mutex<Arc<RequestBatch>>);

/// Adopts the highest sequence of `namespace` that a live peer knows after this call's start.
pub(super) async fn fetch_peer_sequences(ownership: &Ownership, namespace: NamespaceId) {
    let batch = {
        let open_batch = ownership.sequence_requests.0.lock();
        open_batch.namespaces.lock().push(namespace);
        open_batch.clone()
    };
    // If the caller that runs this is cancelled, another caller of the batch repeats it.
    let fetch_batch = || async {
        sleep(BATCH_DELAY).await;
        std::mem::take(&mut *ownership.sequence_requests.0.lock());
        let namespaces = batch.namespaces.lock().clone();
        let peers =
            ownership.node.sample(ownership.membership.list_peers(Member::is_live), PEER_LIMIT);
        let mut requests = Vec::new();
        for peer in &peers {
            // Release 0.2.0 lacks both this feature and `FetchReports`.
            let is_supported = peer.supported_features.contains(Feature::EraseBlocks);
            for chunk in namespaces.chunks(if is_supported { MAX_COMMIT_COUNT } else { 1 }) {
                requests.push(fetch_sequences(ownership, peer, chunk));
            }
        }
        join_all(requests).await;
    };
    batch.completion.get_or_init(fetch_batch).await;
}

async fn fetch_sequences(ownership: &Ownership, peer: &Member, namespaces: &[NamespaceId]) {
    let request = match *namespaces {
        // Epoch 0 revokes nothing. Unlike `Inspect`, the request causes no head read.
        [namespace] => {
            Body::Revoke(Revoke { ended_term: 0, namespace: namespace.into(), ..Revoke::default() })
        }
        _ => Body::FetchReports(NamespaceList {
            namespaces: namespaces.iter().copied().map(u32::from).collect(),
        }),
    };
    let is_live = || ownership.membership.get_member(peer.key).is_some_and(|peer| peer.is_live());
    let reply = tokio::select! {
        biased;
        reply = ownership.transport.call(peer, request, PEER_ATTEMPTS) => reply,
        _ = ownership.placement.wait_for_layout(|_| !is_live()) => None,
    };
    let reports = match reply {
        Some(Body::Report(report)) => vec![report],
        Some(Body::Reports(list)) => list.reports,
        _ => Vec::new(),
    };
    for (namespace, report) in namespaces.iter().zip(&reports) {
        ownership.observe_report(*namespace, report);
    }
}

impl Ownership {
    /// Returns reports with only the fields that `observe_report` reads, unless `list` is invalid.
    pub fn create_sequence_reports(&self, list: &NamespaceList) -> Option<ReportList> {
        let create_report = |number: &u32| {
            let NamespaceReport {
                sequence,
                latest_commit_sequence,
                latest_commit_ms,
                known_commit,
                ..
            } = self.create_report(self.node.parse_namespace(*number)?);
            Some(NamespaceReport {
                sequence,
                latest_commit_sequence,
                latest_commit_ms,
                known_commit: known_commit.filter(|_| list.namespaces.len() <= MAX_COMMIT_COUNT),
                ..Default::default()
            })
        };
        let reports = list.namespaces.iter().take(NAMESPACES_PER_REQUEST).map(create_report);
        Some(ReportList { reports: reports.collect::<Option<_>>()? })
    }
}
