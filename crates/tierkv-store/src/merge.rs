//! Merges the range GETs of one object. See journal/store-merged-fetches.md.
//!
//! Invariants:
//! - The fetches of an object never overlap, so no byte is in flight twice, hedges aside.
//! - A fetch may grow to cover a nearby read until it has a permit; then its range is fixed.
//! - A fetch is a task of its own, with its own retries, so no caller's cancellation affects another.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use crate::backend::{Backend, BackendError, Method};
use crate::config::Priority;
use crate::error::StoreError;
use crate::executor::{Call, Executor};
use crate::gap_budget::GapBudget;
use crate::traffic::{Permit, Ticket};

/// After this, a foreground reader without a hedge sends its own request anyway. The background
/// fetch may be hung, or waiting for a retry, for longer than the reader's deadline.
const MAX_BACKGROUND_WAIT: Duration = Duration::from_millis(400);

/// The offset of the bytes in the object, and the bytes.
type FetchResult = Result<(u64, Bytes), StoreError>;

struct Fetch {
    id: u64,
    range: Range<u64>,
    priority: Priority,
    is_queued: bool,
    /// Not a `watch` channel, which wakes its receivers in a random order that no seed reproduces.
    readers: Vec<oneshot::Sender<FetchResult>>,
    /// Gives a queued background fetch a foreground reader's position in the queue.
    promotion: Option<oneshot::Sender<Ticket>>,
}

/// The part of a read that one fetch covers.
struct Part {
    range: Range<u64>,
    priority: Priority,
    result: oneshot::Receiver<FetchResult>,
}

impl Part {
    /// Returns fewer bytes than `range` if the object ends early.
    async fn wait_for_bytes(&mut self) -> Result<Bytes, StoreError> {
        // The fetch's task is dropped only when the node stops.
        let Ok(result) = (&mut self.result).await else { return std::future::pending().await };
        let (offset, bytes) = result?;
        let [start, end] =
            [self.range.start, self.range.end].map(|at| ((at - offset) as usize).min(bytes.len()));
        // A slice in a cache would retain the whole merged buffer.
        Ok(if end - start == bytes.len() {
            bytes
        } else {
            Bytes::copy_from_slice(&bytes[start..end])
        })
    }
}

pub(crate) struct Merger {
    executor: Arc<Executor>,
    /// By object key, sorted by offset.
    fetches: Mutex<BTreeMap<String, Vec<Fetch>>>,
    next_fetch_id: AtomicU64,
    gap_budget: Mutex<GapBudget>,
}

impl Merger {
    pub fn new(executor: Arc<Executor>) -> Self {
        Self {
            executor,
            fetches: Mutex::default(),
            next_fetch_id: AtomicU64::new(0),
            gap_budget: Mutex::default(),
        }
    }

    /// Downloads `range`, or less if the object ends early.
    pub async fn fetch_range(
        self: &Arc<Self>,
        call: &Call<'_>,
        range: Range<u64>,
    ) -> Result<Bytes, StoreError> {
        const MAX_PLAN_COUNT: usize = 3;
        let fetch = async {
            let mut plan_count = 0;
            loop {
                plan_count += 1;
                let parts = self.plan_parts(call, range.clone())?;
                let has_other_class = parts
                    .iter()
                    .any(|part| part.priority.is_foreground() != call.priority.is_foreground());
                // A load yields to reads, but has their short deadline.
                let is_delayed_load = call.priority == Priority::Load
                    && parts.iter().any(|part| part.priority > Priority::Load);
                if (has_other_class && call.priority.is_foreground()) || is_delayed_load {
                    return self.join_background_parts(call, range.clone(), parts).await;
                }
                match join_parts(parts).await {
                    // A foreground fetch is shed and times out much sooner than this call.
                    Err(StoreError::Unavailable { .. })
                        if has_other_class && plan_count < MAX_PLAN_COUNT => {}
                    result => return result,
                }
            }
        };
        let expired = |_| Err(StoreError::from_cause(call.key, "no reply before the deadline"));
        timeout_at(call.deadline, fetch).await.unwrap_or_else(expired)
    }

    /// A background fetch is large and unhedged, so a foreground reader hedges it with its own range.
    async fn join_background_parts(
        &self,
        call: &Call<'_>,
        range: Range<u64>,
        parts: Vec<Part>,
    ) -> Result<Bytes, StoreError> {
        let traffic = &self.executor.traffic;
        let call = Call { byte_count: range.end - range.start, ..call.clone() };
        let hedge = async {
            sleep(traffic.get_hedge_delay(Method::Get, call.byte_count)).await;
            let take_hedge = async {
                if traffic.try_take_hedge(Method::Get) {
                    return true;
                }
                sleep(MAX_BACKGROUND_WAIT).await;
                traffic.try_take_overdue_hedge()
            };
            if self.executor.config.get_hedge.max_count > 0 && take_hedge.await {
                record_probe("store.background_fetch_hedged");
                let send = |backend, key| download_range(backend, key, range.clone());
                if let Ok(bytes) = self.executor.run_call(call, send).await {
                    return bytes;
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = join_parts(parts) => result,
            bytes = hedge => Ok(bytes),
        }
    }

    /// Covers `range` with existing, extended and new fetches.
    fn plan_parts(
        self: &Arc<Self>,
        call: &Call,
        range: Range<u64>,
    ) -> Result<Vec<Part>, StoreError> {
        let mut new_tasks = Vec::new();
        let parts = self.update_fetches(call.key, |fetches| {
            self.cover_range(fetches, call, range, &mut new_tasks)
        });
        if parts.as_ref().is_ok_and(|parts| parts.len() > new_tasks.len()) {
            self.executor
                .traffic
                .update_statistics(|statistics| statistics.merged_reads_total += 1);
        }
        for task in new_tasks {
            self.executor.env.spawn_detached(TaskClass::Control, self.clone().run_fetch(task));
        }
        parts
    }

    fn cover_range(
        &self,
        fetches: &mut Vec<Fetch>,
        call: &Call,
        range: Range<u64>,
        new_tasks: &mut Vec<FetchTask>,
    ) -> Result<Vec<Part>, StoreError> {
        let enqueue = |range: &Range<u64>| {
            self.executor
                .enqueue_call(&Call { byte_count: range.end - range.start, ..call.clone() })
        };
        let mut parts = Vec::new();
        let mut offset = range.start;
        while offset < range.end {
            let mut index = fetches.partition_point(|fetch| fetch.range.end <= offset);
            let next_start = fetches.get(index).map_or(u64::MAX, |fetch| fetch.range.start);
            if next_start > offset {
                let gap = offset..next_start.min(range.end);
                if let Some(extended_index) = self.extend_neighbor(fetches, index, &gap, call) {
                    index = extended_index;
                } else {
                    let (fetch, task) = self.create_fetch(call, enqueue(&gap)?, gap);
                    fetches.insert(index, fetch);
                    new_tasks.push(task);
                }
            }
            let fetch = &mut fetches[index];
            if call.priority.is_foreground() && fetch.is_queued && fetch.promotion.is_some() {
                record_probe("store.fetch_promoted");
                let ticket = enqueue(&fetch.range)?;
                let _ = fetch.promotion.take().map(|promotion| promotion.send(ticket));
            }
            let (reader, result) = oneshot::channel();
            fetch.readers.push(reader);
            let end = fetch.range.end.min(range.end);
            parts.push(Part { range: offset..end, priority: fetch.priority, result });
            offset = end;
        }
        Ok(parts)
    }

    /// Extends a queued fetch beside `gap`, which lies before `next_index`, and returns its index.
    fn extend_neighbor(
        &self,
        fetches: &mut [Fetch],
        next_index: usize,
        gap: &Range<u64>,
        call: &Call,
    ) -> Option<usize> {
        let max_length = self.executor.traffic.get_max_merged_bytes();
        (next_index.saturating_sub(1)..fetches.len().min(next_index + 1)).find(|index| {
            let fetch = &mut fetches[*index];
            let union = fetch.range.start.min(gap.start)..fetch.range.end.max(gap.end);
            let unread_bytes = fetch.range.start.max(gap.start) - fetch.range.end.min(gap.end);
            let can_extend = fetch.is_queued
                && fetch.priority == call.priority
                && union.end - union.start <= max_length
                && self.gap_budget.lock().try_spend(
                    call.key,
                    union.end,
                    unread_bytes,
                    Instant::now(),
                );
            if can_extend {
                record_probe("store.fetch_extended");
                fetch.range = union;
            }
            can_extend
        })
    }

    fn create_fetch(&self, call: &Call, ticket: Ticket, range: Range<u64>) -> (Fetch, FetchTask) {
        let Call { key, priority, deadline, .. } = *call;
        let id = self.next_fetch_id.fetch_add(1, Ordering::Relaxed);
        let (promotion, promoted_ticket) = oneshot::channel();
        let promotion = (!priority.is_foreground()).then_some(promotion);
        let fetch = Fetch { id, range, priority, is_queued: true, readers: Vec::new(), promotion };
        // Later callers must not inherit a short deadline.
        let deadline =
            deadline.max(Instant::now() + self.executor.config.get_call_timeout(priority));
        (fetch, FetchTask { id, key: key.to_owned(), priority, deadline, ticket, promoted_ticket })
    }

    async fn run_fetch(self: Arc<Self>, task: FetchTask) {
        let FetchTask { id, key, priority, deadline, ticket, promoted_ticket } = task;
        let call = Call { deadline, ..self.executor.describe_call(Method::Get, &key, priority) };
        let permit = tokio::select! {
            biased;
            permit = self.executor.wait_for_permit(&call, ticket) => permit,
            Ok(permit) = async { promoted_ticket.await?.await } => Ok(permit),
        };
        let Some(range) = self.fix_range(&key, id) else {
            return record_probe("store.queued_fetch_abandoned");
        };
        let result = match permit {
            Ok(permit) => self.download_fetch(call, permit, range).await,
            Err(error) => Err(error),
        };
        // Removed first, so that a reader who rejects these bytes gets a new download.
        let fetch = self.update_fetches(&key, |fetches| fetches.remove(find_fetch(fetches, id)));
        for reader in fetch.readers {
            let _ = reader.send(result.clone());
        }
    }

    /// Returns the final range of a fetch that leaves the queue, or removes it if no reader is left.
    fn fix_range(&self, key: &str, id: u64) -> Option<Range<u64>> {
        self.update_fetches(key, |fetches| {
            let index = find_fetch(fetches, id);
            if fetches[index].readers.iter().all(oneshot::Sender::is_closed) {
                fetches.remove(index);
                return None;
            }
            fetches[index].is_queued = false;
            Some(fetches[index].range.clone())
        })
    }

    async fn download_fetch(
        &self,
        call: Call<'_>,
        mut permit: Permit,
        range: Range<u64>,
    ) -> FetchResult {
        let byte_count = range.end - range.start;
        permit.grow_to(byte_count);
        let send = |backend, key| download_range(backend, key, range.clone());
        let bytes =
            self.executor.run_admitted_call(Call { byte_count, ..call }, permit, send).await?;
        Ok((range.start, bytes))
    }

    fn update_fetches<T>(&self, key: &str, update: impl FnOnce(&mut Vec<Fetch>) -> T) -> T {
        let mut objects = self.fetches.lock();
        let fetches = objects.entry(key.to_owned()).or_default();
        let output = update(fetches);
        if fetches.is_empty() {
            objects.remove(key);
        }
        output
    }
}

fn find_fetch(fetches: &[Fetch], id: u64) -> usize {
    fetches.iter().position(|fetch| fetch.id == id).expect("only its own task removes a fetch")
}

/// What the task of a new fetch starts with.
struct FetchTask {
    id: u64,
    key: String,
    priority: Priority,
    deadline: Instant,
    ticket: Ticket,
    promoted_ticket: oneshot::Receiver<Ticket>,
}

async fn join_parts(mut parts: Vec<Part>) -> Result<Bytes, StoreError> {
    if let [part] = &mut parts[..] {
        return part.wait_for_bytes().await;
    }
    let mut pieces = Vec::with_capacity(parts.len());
    for part in &mut parts {
        pieces.push(part.wait_for_bytes().await?);
    }
    Ok(pieces.concat().into())
}

/// Sends one range GET. A reply that is shorter than the object allows is a transport error.
async fn download_range(
    backend: Arc<dyn Backend>,
    key: String,
    range: Range<u64>,
) -> Result<Bytes, BackendError> {
    let reply = backend.get_range(&key, range.clone()).await?;
    let expected_length = range.end.min(reply.object_length).saturating_sub(range.start);
    match reply.bytes.len() as u64 {
        length if length == expected_length => Ok(reply.bytes),
        length => Err(BackendError::Failed(format!(
            "received {length} bytes, expected {expected_length}"
        ))),
    }
}
