//! Detects that this node alone gets no answer from the store. It then gives up its namespaces.
//!
//! In an outage, or with a slow store, moving namespaces does not help. So the evidence is a
//! comparison at the same time: none of this node's requests is answered, while its witnesses'
//! probes are answered several times in a row. See `journal/failure-detection.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Method;
use tokio::time::{Instant, sleep, sleep_until};

use super::context::HealthContext;
use crate::membership::{Member, get_registration_key};
use crate::transport::{Attempts, Body};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Probing starts when reads or writes have had no answer for this long.
const STALL_THRESHOLD: Duration = Duration::from_millis(150);
/// The same while many nodes lack CPU time. Short stalls are then common, and probes and moves add load.
const OVERLOADED_STALL_THRESHOLD: Duration = Duration::from_secs(10);
/// After an ejection, the threshold exceeds the time after which `UploadStallMeter` assumes an outage.
/// One probe after this long shows it that the store answers small uploads.
const EARLY_PROBE_DELAY: Duration = Duration::from_secs(1);
/// In a cluster of three, one witness may have lost the store too. The other decides after this long.
const SINGLE_WITNESS_STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// In a larger cluster, all witnesses may have lost it. Any one storage node decides after this long.
const SINGLE_PEER_STALL_THRESHOLD: Duration = Duration::from_secs(3);
/// The random storage nodes that are then asked beside the witnesses.
const FURTHER_PEER_COUNT: usize = 3;
/// The number of consecutive rounds in which the witnesses must reach the store.
const ROUND_COUNT: usize = 4;
/// The same if one of more than two peers decides.
const SINGLE_PEER_ROUND_COUNT: usize = 10;
/// A round lasts this long, or twice as long as the witnesses needed if that is more.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(120);
const PROBES_PER_ROUND: usize = 2;
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const WITNESS_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const WITNESS_ATTEMPTS: Attempts = Attempts::new(6, 100);
/// The pause between comparisons during an outage, and between probes of an unreachable store.
const RETRY_DELAY: Duration = Duration::from_secs(1);

enum ComparisonResult {
    Answered,
    /// The witnesses do not reach the store either, or there are none.
    Outage,
    OnlyThisNode,
}

/// Watches reads or writes, as `method` selects.
pub(crate) async fn watch_store_access(context: Arc<HealthContext>, method: Method) {
    let mut probed_since = None;
    while !context.membership.is_stopped() {
        sleep(CHECK_INTERVAL).await;
        let since = context.node.store.get_unanswered_since(method);
        let is_stalled =
            || since.is_some_and(|since| since.elapsed() >= get_stall_threshold(&context));
        if !is_stalled() {
            if method == Method::Put
                && since.is_some_and(|since| since.elapsed() >= EARLY_PROBE_DELAY)
                && since != probed_since
                && !context.membership.are_neighbors_overloaded()
                && !is_bug_planted("no_early_upload_probe")
            {
                probed_since = since;
                spawn_probe(&context, method);
            }
            continue;
        }
        match compare_with_witnesses(&context, method, since).await {
            ComparisonResult::Answered => {}
            ComparisonResult::Outage => sleep(context.node.env.apply_jitter(RETRY_DELAY)).await,
            // Another node was ejected during the comparison.
            ComparisonResult::OnlyThisNode if !is_stalled() => {}
            ComparisonResult::OnlyThisNode => {
                record_probe("cluster.store_unreachable");
                context.membership.update_health(|health| health.unreachable_method_count += 1);
                while !probe_store(context.clone(), method, RETRY_DELAY * 2).await {
                    sleep(RETRY_DELAY).await;
                }
                context.membership.update_health(|health| {
                    health.unreachable_method_count -= 1;
                    health.extend_move_backoff();
                });
            }
        }
    }
}

fn get_stall_threshold(context: &HealthContext) -> Duration {
    let threshold = match context.membership.are_neighbors_overloaded() {
        true => OVERLOADED_STALL_THRESHOLD,
        false => STALL_THRESHOLD,
    };
    if is_bug_planted("unbounded_ejections") {
        return threshold;
    }
    threshold.max(context.membership.lock_view().get_required_stall())
}

async fn compare_with_witnesses(
    context: &Arc<HealthContext>,
    method: Method,
    unanswered_since: Option<Instant>,
) -> ComparisonResult {
    let (mut peers, required_count) = choose_peers(context, unanswered_since);
    if peers.is_empty() {
        return ComparisonResult::Outage;
    }
    let round_count =
        if required_count == 1 && peers.len() > 2 { SINGLE_PEER_ROUND_COUNT } else { ROUND_COUNT };
    // The first round asks no witness: usually one request was slow, and a probe is answered.
    for round in 0..=round_count {
        let start_time = Instant::now();
        for _ in 0..if round == 0 { 1 } else { PROBES_PER_ROUND } {
            spawn_probe(context, method);
        }
        let are_witnesses_answered =
            round == 0 || ask_peers(context, method, &mut peers, required_count).await;
        if are_witnesses_answered {
            sleep_until(start_time + MIN_ROUND_DURATION.max(2 * start_time.elapsed())).await;
        }
        if context.node.store.get_unanswered_since(method) != unanswered_since {
            return ComparisonResult::Answered;
        } else if !are_witnesses_answered {
            return ComparisonResult::Outage;
        }
    }
    ComparisonResult::OnlyThisNode
}

/// Returns the nodes to ask, and how many of them the store must answer: two witnesses, or the only one.
/// After a long stall, one storage node suffices.
fn choose_peers(
    context: &HealthContext,
    unanswered_since: Option<Instant>,
) -> (Vec<Arc<Member>>, usize) {
    let mut peers = context.placement.get_layout().witnesses.clone();
    let mut others = context.membership.list_peers(|peer| peer.is_live() && !peer.is_entry_only);
    let threshold = match others.len() {
        0..=2 => SINGLE_WITNESS_STALL_THRESHOLD,
        _ => SINGLE_PEER_STALL_THRESHOLD,
    };
    if peers.is_empty() || unanswered_since.is_none_or(|time| time.elapsed() < threshold) {
        let required_count = peers.len().min(2);
        return (peers, required_count);
    }
    others.retain(|other| other.is_eligible() && peers.iter().all(|peer| peer.key != other.key));
    peers.extend(context.node.sample(others, FURTHER_PEER_COUNT));
    (peers, 1)
}

/// Returns whether the store answers `required_count` of `peers`. If that is one, only this peer remains
/// for the next round: a store that fails most requests of every node would answer one of many by chance.
async fn ask_peers(
    context: &HealthContext,
    method: Method,
    peers: &mut Vec<Arc<Member>>,
    required_count: usize,
) -> bool {
    let request = if method == Method::Put { Body::CheckUpload(()) } else { Body::CheckStore(()) };
    let checks = FuturesUnordered::new();
    for peer in peers.clone() {
        let request = request.clone();
        checks.push(async move {
            let outcome = context.transport.get_outcome(&peer, request, WITNESS_ATTEMPTS).await;
            (outcome == Some(true)).then_some(peer)
        });
    }
    let answered: Vec<_> =
        checks.filter_map(std::future::ready).take(required_count).collect().await;
    let is_answered = answered.len() == required_count;
    if required_count == 1 {
        *peers = answered;
    }
    is_answered
}

/// A witness's part: returns whether the store answers it promptly.
pub(crate) async fn answer_store_check(context: Arc<HealthContext>, method: Method) -> bool {
    probe_store(context, method, WITNESS_PROBE_TIMEOUT).await
}

fn spawn_probe(context: &Arc<HealthContext>, method: Method) {
    let probe = probe_store(context.clone(), method, PROBE_TIMEOUT);
    context.node.env.spawn_detached(TaskClass::Control, async move {
        probe.await;
    });
}

async fn probe_store(context: Arc<HealthContext>, method: Method, duration: Duration) -> bool {
    context
        .node
        .store
        .probe_access(method, &get_registration_key(&context.node.config.node_id), duration)
        .await
}
