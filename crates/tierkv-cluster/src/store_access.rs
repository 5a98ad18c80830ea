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
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Method;
use tokio::time::{Instant, sleep, sleep_until};

use crate::health::update_health;
use crate::message::Body;
use crate::node::Node;
use crate::registry::get_registration_key;
use crate::rpc::Attempts;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Probing starts when reads or writes have had no answer for this long.
const STALL_THRESHOLD: Duration = Duration::from_millis(150);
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

enum Verdict {
    Answered,
    /// The witnesses do not reach the store either, or there are none.
    Outage,
    OnlyThisNode,
}

/// Watches reads or writes, as `method` selects.
pub(crate) async fn watch_store_access(node: Arc<Node>, method: Method) {
    while !node.is_stopped() {
        sleep(CHECK_INTERVAL).await;
        let since = node.store.get_unanswered_since(method);
        if since.is_none_or(|since| since.elapsed() < STALL_THRESHOLD) {
            continue;
        }
        match compare_with_witnesses(&node, method, since).await {
            Verdict::Answered => {}
            Verdict::Outage => sleep(node.env.apply_jitter(RETRY_DELAY)).await,
            Verdict::OnlyThisNode => {
                record_probe("cluster.store_unreachable");
                update_health(&node, |health| health.unreachable_method_count += 1);
                while !probe_store(node.clone(), method, RETRY_DELAY * 2).await {
                    sleep(RETRY_DELAY).await;
                }
                update_health(&node, |health| {
                    health.unreachable_method_count -= 1;
                    health.start_probation();
                });
            }
        }
    }
}

async fn compare_with_witnesses(
    node: &Arc<Node>,
    method: Method,
    unanswered_since: Option<Instant>,
) -> Verdict {
    if node.get_layout().witnesses.is_empty() {
        return Verdict::Outage;
    }
    // The first round asks no witness: usually one request was slow, and a probe is answered.
    for round in 0..=ROUND_COUNT {
        let start_time = Instant::now();
        for _ in 0..if round == 0 { 1 } else { PROBES_PER_ROUND } {
            let probe = probe_store(node.clone(), method, PROBE_TIMEOUT);
            node.env.spawn_detached(TaskClass::Control, async move {
                probe.await;
            });
        }
        let are_witnesses_answered = round == 0 || ask_witnesses(node, method).await;
        if are_witnesses_answered {
            sleep_until(start_time + MIN_ROUND_DURATION.max(2 * start_time.elapsed())).await;
        }
        if node.store.get_unanswered_since(method) != unanswered_since {
            return Verdict::Answered;
        } else if !are_witnesses_answered {
            return Verdict::Outage;
        }
    }
    Verdict::OnlyThisNode
}

/// Returns whether the store answers two witnesses, or the only one.
async fn ask_witnesses(node: &Node, method: Method) -> bool {
    let witnesses = node.get_layout().witnesses.clone();
    let request = if method == Method::Put { Body::CheckUpload(()) } else { Body::CheckStore(()) };
    let checks: FuturesUnordered<_> = (witnesses.iter())
        .map(|witness| node.rpc.get_outcome(witness, request.clone(), WITNESS_ATTEMPTS))
        .collect();
    let required_count = witnesses.len().clamp(1, 2);
    let successes = checks.filter(|outcome| std::future::ready(*outcome == Some(true)));
    successes.take(required_count).count().await == required_count
}

/// A witness's part: returns whether the store answers it promptly.
pub(crate) async fn answer_store_check(node: Arc<Node>, method: Method) -> bool {
    probe_store(node, method, WITNESS_PROBE_TIMEOUT).await
}

async fn probe_store(node: Arc<Node>, method: Method, duration: Duration) -> bool {
    node.store.probe_access(method, &get_registration_key(&node.config.node_id), duration).await
}
