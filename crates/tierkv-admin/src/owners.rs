//! What a tool needs of a running cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::{NamespaceId, Position};

/// Owners remember the writes before a BEGIN only briefly, so no step of a default cluster waits for another.
pub(crate) const CONCURRENT_STEP_COUNT: usize = 512;

#[async_trait]
pub trait Owners: Send + Sync {
    /// Repeats `TIERKV INGEST step namespace numbers...` at the namespace's owner until its state is final.
    async fn send_step(
        &self,
        step: &'static str,
        namespace: NamespaceId,
        numbers: Vec<u64>,
    ) -> Result<(String, u64, u64)>;

    /// Returns the positions that were written between the tool's start and the barriers of `ingest_ids` (I7).
    async fn fetch_early_writes(
        &self,
        ingest_ids: BTreeMap<NamespaceId, u64>,
    ) -> Result<BTreeSet<Position>>;

    /// Reports that `phase` has finished `done_count` namespaces.
    fn report_progress(&self, _phase: &'static str, _done_count: usize) {}
}

/// Runs `run` for each namespace, and returns the results. The first error cancels the others.
pub(crate) async fn run_phase<T, F: Future<Output = Result<T>>>(
    namespace_count: u16,
    concurrency: usize,
    mut report_progress: impl FnMut(usize),
    run: impl Fn(NamespaceId) -> F,
) -> Result<BTreeMap<NamespaceId, T>> {
    let (run, mut runs, mut results) = (&run, Vec::new(), BTreeMap::new());
    for namespace in 0..namespace_count {
        runs.push(async move {
            anyhow::Ok((
                namespace,
                Box::pin(run(namespace)).await.with_context(|| format!("namespace {namespace}"))?,
            ))
        });
    }
    let mut runs = stream::iter(runs).buffer_unordered(concurrency);
    report_progress(0);
    while let Some((namespace, result)) = runs.try_next().await? {
        results.insert(namespace, result);
        report_progress(results.len());
    }
    Ok(results)
}
