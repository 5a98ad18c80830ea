//! Durable writes to SlateDB on the S3 stand-in that tierkv is measured on.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use slatedb::config::GarbageCollectorDirectoryOptions;
use slatedb::object_store::aws::AmazonS3Builder;
use slatedb::{Db, Settings};
use tokio::runtime::Runtime;

use crate::Options;
use crate::rows::{check_value, create_key, create_value, read_cpu_seconds};

/// Writes that one task of the throughput workload has in flight.
const WINDOW_SIZE: u64 = 32;
/// Rows that are read back after a workload.
const SAMPLE_COUNT: usize = 2000;
/// With the default of several minutes, replaced objects would fill the stand-in in a long run.
const GARBAGE_LIFETIME: Duration = Duration::from_secs(5);

async fn open_database(options: &Options) -> Result<Db> {
    let store = AmazonS3Builder::new()
        .with_endpoint(&options.endpoint)
        .with_allow_http(true)
        .with_bucket_name("compare")
        .with_region("us-east-1")
        .with_access_key_id("compare")
        .with_secret_access_key("compare")
        .build()?;
    let mut settings = Settings::default();
    if options.tuned {
        let poll_interval = Duration::from_millis(200);
        settings.flush_interval = Some(Duration::from_millis(1));
        settings.l0_max_ssts = 32;
        settings.l0_max_ssts_per_key = 32;
        settings.manifest_poll_interval = poll_interval;
        let compactor = settings.compactor_options.as_mut();
        let compactor = compactor.context("the default settings lack a compactor")?;
        compactor.poll_interval = poll_interval;
        compactor.commit_compacted_interval = poll_interval;
        compactor.checkpoint_lifetime = GARBAGE_LIFETIME;
        let worker = compactor.worker.as_mut();
        let worker = worker.context("the default settings lack a compaction worker")?;
        worker.compactions_poll_interval = poll_interval;
        let collector = settings.garbage_collector_options.get_or_insert_default();
        let directory_options = Some(GarbageCollectorDirectoryOptions {
            interval: Some(GARBAGE_LIFETIME),
            min_age: GARBAGE_LIFETIME,
            dry_run: false,
        });
        collector.wal_options = directory_options;
        collector.compacted_options = directory_options;
        collector.manifest_options = directory_options;
    }
    let builder = Db::builder("rows", Arc::new(store)).with_settings(settings);
    Ok(builder.build().await?)
}

/// Writes the rows, and returns when the last one is durable.
async fn write_rows(database: &Db, row_indexes: &[u64]) -> Result<()> {
    let mut last_write = None;
    for &row_index in row_indexes {
        let (key, value) = (create_key(row_index), create_value(row_index));
        last_write = Some(database.put(key, value).await?);
    }
    let last_write = last_write.context("row_indexes is empty")?;
    Ok(last_write.await_durable().await?)
}

async fn check_sample(database: &Db, row_indexes: &[u64]) -> Result<()> {
    let step = row_indexes.len().div_ceil(SAMPLE_COUNT);
    stream::iter(row_indexes.iter().step_by(step))
        .map(Ok)
        .try_for_each_concurrent(512, async |&row_index| {
            let value = database.get(create_key(row_index)).await?;
            check_value(row_index, value.as_deref())
        })
        .await
}

/// Open loop with Poisson arrivals; latency starts at the intended send time.
pub fn measure_latency(options: &Options) -> Result<Value> {
    let runtime = Runtime::new()?;
    let database = runtime.block_on(open_database(options))?;
    let row_indexes: Vec<u64> = (0..options.rate * options.seconds).collect();
    let mut send_time = Instant::now();
    let mut writes = Vec::new();
    for &row_index in &row_indexes {
        let gap_seconds = -(1.0 - rand::random::<f64>()).ln() / options.rate as f64;
        send_time += Duration::from_secs_f64(gap_seconds);
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        let database = database.clone();
        writes.push(runtime.spawn(async move {
            write_rows(&database, &[row_index]).await?;
            Ok(send_time.elapsed())
        }));
    }
    let latencies = runtime.block_on(try_join_all(writes))?;
    let mut latencies = latencies.into_iter().collect::<Result<Vec<Duration>>>()?;
    latencies.sort();
    runtime.block_on(check_sample(&database, &row_indexes))?;
    let get_percentile_ms =
        |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    Ok(json!({"p50_ms": get_percentile_ms(50), "p99_ms": get_percentile_ms(99)}))
}

/// Returns the rows that became durable before `deadline`, and the longest wait for a window.
async fn write_until(
    database: Db,
    key_count: u64,
    deadline: Instant,
) -> Result<(Vec<u64>, Duration)> {
    let (mut written_rows, mut longest_wait) = (Vec::new(), Duration::ZERO);
    loop {
        let start = Instant::now();
        let window = [(); WINDOW_SIZE as usize].map(|()| rand::random_range(0..key_count));
        let result = tokio::time::timeout_at(deadline.into(), write_rows(&database, &window)).await;
        longest_wait = longest_wait.max(start.elapsed());
        match result {
            Ok(result) => result?,
            Err(_) => return Ok((written_rows, longest_wait)),
        }
        written_rows.extend(window);
    }
}

/// Closed loop over uniformly drawn keys, on as many threads as the process has CPUs.
pub fn measure_throughput(options: &Options) -> Result<Value> {
    let runtime = Runtime::new()?;
    let database = runtime.block_on(open_database(options))?;
    let start_cpu_seconds = read_cpu_seconds();
    let deadline = Instant::now() + options.get_duration();
    let writers = (0..options.concurrency / WINDOW_SIZE)
        .map(|_| runtime.spawn(write_until(database.clone(), options.keys, deadline)));
    let results = runtime.block_on(try_join_all(writers))?;
    let cpu_seconds = read_cpu_seconds() - start_cpu_seconds;
    let (rows, waits): (Vec<Vec<u64>>, Vec<Duration>) =
        results.into_iter().collect::<Result<_>>()?;
    let rows = rows.concat();
    let manifest = database.manifest();
    let table_bytes: u64 = manifest.all_sst_views().map(|view| view.estimate_size()).sum();
    runtime.block_on(check_sample(&database, &rows))?;
    Ok(json!({
        "write_count": rows.len(),
        "cpu_seconds": cpu_seconds,
        "slowest_write_ms": waits.iter().max().map(Duration::as_millis),
        "table_bytes": table_bytes,
    }))
}
