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
use crate::membership::get_registration_key;
use crate::transport::{Attempts, Body};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Probing starts when reads or writes have had no answer for this long.
const STALL_THRESHOLD: Duration = Duration::from_millis(150);
/// The same while many nodes lack CPU time. Short stalls are then common, and probes and moves add load.
const OVERLOADED_STALL_THRESHOLD: Duration = Duration::from_secs(10);
/// In a cluster of three, one witness may have lost the store too. The other decides after this long.
const SINGLE_WITNESS_STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// The number of consecutive rounds in which the witnesses must reach the store.
const ROUND_COUNT: usize = 4;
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
    while !context.membership.is_stopped() {
        sleep(CHECK_INTERVAL).await;
        let since = context.node.store.get_unanswered_since(method);
        let is_stalled =
            || since.is_some_and(|since| since.elapsed() >= get_stall_threshold(&context));
        if !is_stalled() {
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
    if context.placement.get_layout().witnesses.is_empty() {
        return ComparisonResult::Outage;
    }
    // The first round asks no witness: usually one request was slow, and a probe is answered.
    for round in 0..=ROUND_COUNT {
        let start_time = Instant::now();
        for _ in 0..if round == 0 { 1 } else { PROBES_PER_ROUND } {
            let probe = probe_store(context.clone(), method, PROBE_TIMEOUT);
            context.node.env.spawn_detached(TaskClass::Control, async move {
                probe.await;
            });
        }
        let are_witnesses_answered = round == 0 || ask_witnesses(context, method).await;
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

/// Returns whether the store answers two witnesses, or the only one. After a long stall, one
/// of two suffices.
async fn ask_witnesses(context: &HealthContext, method: Method) -> bool {
    let witnesses = context.placement.get_layout().witnesses.clone();
    let request = if method == Method::Put { Body::CheckUpload(()) } else { Body::CheckStore(()) };
    let checks: FuturesUnordered<_> = (witnesses.iter())
        .map(|witness| context.transport.get_outcome(witness, request.clone(), WITNESS_ATTEMPTS))
        .collect();
    let stall_start = context.node.store.get_unanswered_since(method);
    let is_one_enough = context.placement.get_layout().live_count <= 3
        && stall_start.is_some_and(|time| time.elapsed() >= SINGLE_WITNESS_STALL_THRESHOLD);
    let required_count = if is_one_enough { 1 } else { witnesses.len().clamp(1, 2) };
    let successes = checks.filter(|outcome| std::future::ready(*outcome == Some(true)));
    successes.take(required_count).count().await == required_count
}

/// A witness's part: returns whether the store answers it promptly.
pub(crate) async fn answer_store_check(context: Arc<HealthContext>, method: Method) -> bool {
    probe_store(context, method, WITNESS_PROBE_TIMEOUT).await
}

async fn probe_store(context: Arc<HealthContext>, method: Method, duration: Duration) -> bool {
    context
        .node
        .store
        .probe_access(method, &get_registration_key(&context.node.config.node_id), duration)
        .await
}
