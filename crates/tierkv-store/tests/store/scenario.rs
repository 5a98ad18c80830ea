//! Workloads in paused time, shared by the tests and `examples/store_experiments.rs`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_runtime::Env;
use tierkv_store::{
    Backend, BackendError, Condition, Fault, FaultRule, Latency, ListPage, ListStart,
    MemoryBackend, Object, ObjectMetadata, Priority, RangeReply, Store, StoreConfig,
    StoreStatistics, Upload,
};
use tokio::time::{Instant, sleep, sleep_until};

const BLOCK_BYTES: u64 = 4096;
const SEGMENT_BYTES: u64 = 64 << 20;

/// Sends requests to a `MemoryBackend` for their latency and faults, and answers range GETs with
/// zeros, so that segments of any size take no memory.
pub struct RecordingBackend {
    inner: MemoryBackend,
    start: Instant,
    log: Mutex<RangeLog>,
}

#[derive(Default)]
struct RangeLog {
    in_flight: BTreeMap<String, Vec<Range<u64>>>,
    overlap_count: u64,
    successes_by_second: BTreeMap<u64, u64>,
}

impl RecordingBackend {
    /// Returns the number of range GETs that overlapped another one in flight.
    pub fn get_overlap_count(&self) -> u64 {
        self.log.lock().overlap_count
    }
}

#[async_trait]
impl Backend for RecordingBackend {
    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<RangeReply, BackendError> {
        {
            let log = &mut *self.log.lock();
            let ranges = log.in_flight.entry(key.to_owned()).or_default();
            let is_overlapping =
                ranges.iter().any(|other| other.start < range.end && range.start < other.end);
            log.overlap_count += u64::from(is_overlapping);
            ranges.push(range.clone());
        }
        let result = self.inner.get_range(key, range.clone()).await;
        let mut log = self.log.lock();
        let ranges = log.in_flight.get_mut(key).unwrap();
        ranges.swap_remove(ranges.iter().position(|other| *other == range).unwrap());
        if let Err(error) = result
            && error != BackendError::NotFound
        {
            return Err(error);
        }
        *log.successes_by_second.entry(self.start.elapsed().as_secs()).or_default() += 1;
        let bytes = vec![0; (range.end - range.start) as usize].into();
        Ok(RangeReply { bytes, object_length: SEGMENT_BYTES })
    }

    async fn get(&self, key: &str) -> Result<Object, BackendError> {
        self.inner.get(key).await
    }

    async fn head(&self, key: &str) -> Result<ObjectMetadata, BackendError> {
        self.inner.head(key).await
    }

    async fn put(
        &self,
        key: &str,
        upload: &Upload,
        condition: &Condition,
    ) -> Result<ObjectMetadata, BackendError> {
        self.inner.put(key, upload, condition).await
    }

    async fn list(&self, prefix: &str, start: &ListStart) -> Result<ListPage, BackendError> {
        self.inner.list(prefix, start).await
    }

    async fn delete(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        self.inner.delete(keys).await
    }

    fn get_clock_sample(&self) -> Option<tierkv_store::ClockSample> {
        None
    }
}

/// Returns a bucket with the latency of S3, and a client that reports every range as zeros.
pub fn create_bucket(seed: u64) -> (MemoryBackend, Arc<RecordingBackend>) {
    let inner = MemoryBackend::new(seed);
    inner.set_latency(Latency::S3);
    (
        inner.clone(),
        Arc::new(RecordingBackend { inner, start: Instant::now(), log: Mutex::default() }),
    )
}

pub async fn read_block(store: &Store, key: &str, block_index: u64, priority: Priority) -> bool {
    let range = block_index * BLOCK_BYTES..(block_index + 1) * BLOCK_BYTES;
    store.get_range(key, range, priority, None, |_| true).await.is_ok()
}

pub fn get_quantile(durations: &mut [Duration], fraction: f64) -> Duration {
    durations.sort();
    durations[((durations.len() - 1) as f64 * fraction) as usize]
}

/// Returns the latencies of `fetch_count` fetches of 20 keys, of which `cold_percent` need a GET.
pub async fn run_wide_fetches(store: &Store, cold_percent: f64, fetch_count: u64) -> Vec<Duration> {
    let env = Env::for_test(1);
    let mut fetches = Vec::new();
    for fetch_index in 0..fetch_count {
        let is_cold = |_: &u32| ((env.next_u64() % 100_000) as f64) < cold_percent * 1000.0;
        let keys: Vec<String> =
            (0..20).filter(is_cold).map(|index| format!("a/table/{fetch_index}-{index}")).collect();
        let store = store.clone();
        fetches.push(tokio::spawn(async move {
            let start = Instant::now();
            let results =
                join_all(keys.iter().map(|key| read_block(&store, key, 0, Priority::Read))).await;
            assert!(results.iter().all(|is_ok| *is_ok));
            start.elapsed()
        }));
        sleep(Duration::from_millis(1)).await;
    }
    let mut latencies = Vec::new();
    for fetch in fetches {
        latencies.push(fetch.await.unwrap());
    }
    latencies
}

/// Nodes with empty caches. Each owns 48 prefixes, commits 10 times a second and compacts.
#[derive(Clone, Copy)]
pub struct ColdStart {
    pub seed: u64,
    pub node_count: u64,
    /// For each node. A multiple of 100.
    pub reads_per_second: u64,
    pub segment_count: u64,
    /// The share of a node's reads that go to the first of its prefixes, beyond the uniform one.
    pub hot_prefix_percent: u64,
    /// Applies to all methods.
    pub throttle: Fault,
    pub duration_s: u64,
}

#[derive(Clone, Default)]
pub struct NodeReport {
    pub read_count: u64,
    pub served_count: u64,
    /// Of the reads outside the hot prefix, after the first 10 seconds.
    pub other_read_count: u64,
    pub other_served_count: u64,
    pub longest_read: Duration,
    pub commit_latencies: Vec<Duration>,
    pub failed_commit_count: u64,
    pub compaction_read_count: u64,
    pub statistics: StoreStatistics,
}

pub struct ColdStartReport {
    pub nodes: Vec<NodeReport>,
    /// Range GETs that succeeded in each whole second.
    pub successes_by_second: Vec<u64>,
    /// Range GETs that overlapped another one in flight.
    pub overlap_count: u64,
}

impl ColdStartReport {
    pub fn sum_nodes(&self, get_count: impl Fn(&NodeReport) -> u64) -> u64 {
        self.nodes.iter().map(get_count).sum()
    }

    /// Returns a counter as a share of all requests.
    pub fn get_request_share(&self, get_count: impl Fn(&StoreStatistics) -> u64) -> f64 {
        let request_count =
            self.sum_nodes(|node| node.statistics.gets_total + node.statistics.puts_total);
        self.sum_nodes(|node| get_count(&node.statistics)) as f64 / request_count as f64
    }
}

impl ColdStart {
    pub async fn run(self) -> ColdStartReport {
        let (bucket, backend) = create_bucket(self.seed);
        bucket.set_faults([FaultRule::new(self.throttle)]);
        let nodes =
            (0..self.node_count).map(|index| tokio::spawn(self.run_node(index, backend.clone())));
        let nodes = join_all(nodes).await.into_iter().map(Result::unwrap).collect();
        let overlap_count = backend.get_overlap_count();
        let log = backend.log.lock();
        let get_successes = |second| log.successes_by_second.get(&second).copied().unwrap_or(0);
        let successes_by_second = (0..self.duration_s).map(get_successes).collect();
        ColdStartReport { nodes, successes_by_second, overlap_count }
    }

    async fn run_node(self, node_index: u64, backend: Arc<RecordingBackend>) -> NodeReport {
        let env = Env::for_test(self.seed * 10_000 + node_index);
        let store = Store::new(env.clone(), backend, StoreConfig::default());
        let report = Arc::new(Mutex::new(NodeReport::default()));
        sleep(Duration::from_millis(env.next_u64() % 250)).await;
        let start = Instant::now();
        let end = start + Duration::from_secs(self.duration_s);
        let commit = async {
            while Instant::now() < end {
                let commit_start = Instant::now();
                let key = format!("n{node_index}/log/{}", env.next_u64());
                let result =
                    store.create(&key, Bytes::from_static(b"batch"), Priority::Commit).await;
                report.lock().failed_commit_count += u64::from(result.is_err());
                report.lock().commit_latencies.push(commit_start.elapsed());
                sleep_until(commit_start + Duration::from_millis(100)).await;
            }
        };
        let compact = async {
            while Instant::now() < end {
                let key = format!("n{node_index}/table/input");
                let is_ok = read_block(&store, &key, 0, Priority::Compaction).await;
                report.lock().compaction_read_count += u64::from(is_ok);
                sleep(Duration::from_millis(200)).await;
            }
        };
        let read = async {
            while Instant::now() < end {
                for _ in 0..self.reads_per_second / 100 {
                    let is_hot = env.next_u64() % 100 < self.hot_prefix_percent;
                    let segment = env.next_u64() % self.segment_count;
                    let prefix = if is_hot { 0 } else { segment % 48 };
                    let key = format!("{prefix:x}-{node_index}/table/{segment}");
                    let block_index = env.next_u64() % (SEGMENT_BYTES / BLOCK_BYTES);
                    let is_other = prefix != 0 && start.elapsed().as_secs() >= 10;
                    let (store, report) = (store.clone(), report.clone());
                    tokio::spawn(async move {
                        let read_start = Instant::now();
                        let is_ok = read_block(&store, &key, block_index, Priority::Read).await;
                        let mut report = report.lock();
                        report.read_count += 1;
                        report.served_count += u64::from(is_ok);
                        report.other_read_count += u64::from(is_other);
                        report.other_served_count += u64::from(is_other && is_ok);
                        report.longest_read = report.longest_read.max(read_start.elapsed());
                    });
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::join!(biased; commit, compact, read);
        sleep(Duration::from_secs(5)).await;
        NodeReport { statistics: store.get_statistics(), ..report.lock().clone() }
    }
}
