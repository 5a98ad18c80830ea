//! Replays Zipf reads on a node with an empty SSD, with and without warm-up. Time is simulated:
//! requests take S3's latency and share one link, while the CPU and the SSD take no time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Zipf};
use tierkv_store::{Fault, FaultRule, Latency, Method};
use tierkv_tree::TreeConfig;
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, create_deadline};
use crate::rows::{RowKind, create_key, create_row, create_sorted_rows, get_hasher};

const KIND: RowKind = RowKind::FeastHash;
const TICK: Duration = Duration::from_millis(10);

#[derive(clap::Args, Clone, Copy)]
pub struct Arguments {
    #[arg(long, default_value_t = 3_000_000)]
    row_count: u64,
    #[arg(long, default_value_t = 0.99)]
    zipf_exponent: f64,
    /// The size of the SSD as a share of the records.
    #[arg(long, default_value_t = 0.27)]
    disk_share: f64,
    #[arg(long, default_value_t = 10_000)]
    reads_per_second: u64,
    #[arg(long, default_value_t = 10.0)]
    link_gbit_s: f64,
    /// How long the first owner serves reads before it saves its heat.
    #[arg(long, default_value_t = 900)]
    steady_seconds: u64,
    /// Small segments make a compaction step as small a share of the SSD as it is on a real node.
    #[arg(long, default_value_t = 64)]
    segment_mib: usize,
}

struct Load {
    arguments: Arguments,
    random: SmallRng,
}

impl Load {
    /// Offers reads for `duration`, and returns the share that needed no GET.
    async fn measure_hit_ratio(&mut self, fixture: &Fixture, duration: Duration) -> f64 {
        let Arguments { row_count, zipf_exponent, reads_per_second, .. } = self.arguments;
        let zipf = Zipf::new(row_count as f64, zipf_exponent).unwrap();
        let (hit_count, mut read_count, end) =
            (Arc::new(AtomicU64::new(0)), 0, Instant::now() + duration);
        while Instant::now() < end {
            for _ in 0..reads_per_second / 100 {
                let index = zipf.sample(&mut self.random) as u64 - 1;
                let (tree, hit_count) = (fixture.tree.clone(), hit_count.clone());
                tokio::spawn(async move {
                    let (start, key) = (Instant::now(), create_key(index));
                    match tree.get(get_hasher().hash_key(&key), create_deadline()).await {
                        Ok(row) => assert_eq!(row, Some(create_row(KIND, index, 0))),
                        Err(error) => return assert!(!error.is_damage()),
                    }
                    hit_count.fetch_add(start.elapsed().is_zero().into(), Ordering::Relaxed);
                });
                read_count += 1;
            }
            sleep(TICK).await;
        }
        hit_count.load(Ordering::Relaxed) as f64 / f64::from(read_count)
    }

    /// Returns the seconds until the hit ratio of half a second reaches `target`.
    async fn measure_recovery(&mut self, fixture: &Fixture, target: f64) -> f64 {
        let start = Instant::now();
        while self.measure_hit_ratio(fixture, Duration::from_millis(500)).await < target {}
        start.elapsed().as_secs_f64()
    }
}

pub async fn measure_warm_up(arguments: Arguments) {
    let mut fixture = Fixture::new(TreeConfig {
        segment_bytes: arguments.segment_mib << 20,
        ..TreeConfig::default()
    })
    .await;
    let rows = create_sorted_rows(KIND, 0..arguments.row_count, 0);
    let record_bytes: usize = rows.iter().map(|row| row.as_bytes().len()).sum();
    fixture.flush(rows).await;
    fixture
        .flush(create_sorted_rows(KIND, arguments.row_count..arguments.row_count + 1000, 0))
        .await;
    let disk_bytes = (record_bytes as f64 * arguments.disk_share) as u64;
    println!(
        "{record_bytes} bytes of records, {} stored, SSD {disk_bytes}",
        fixture.tree.get_shape().byte_count
    );
    let bytes_per_second = arguments.link_gbit_s * 1e9 / 8.0;
    fixture.backend.set_download_rate(bytes_per_second);
    fixture.backend.set_latency(Latency::S3);
    let mut load = Load { arguments, random: SmallRng::seed_from_u64(1) };

    fixture.restart(disk_bytes).await;
    load.measure_hit_ratio(&fixture, Duration::from_secs(arguments.steady_seconds)).await;
    let steady_ratio = load.measure_hit_ratio(&fixture, Duration::from_secs(10)).await;
    while let Some(edit) = fixture.tree.save_heat(fixture.allocator.clone(), || None).await.unwrap()
    {
        fixture.publish(edit).await;
    }
    let summaries = fixture.tree.get_manifest().heat_summaries;
    let summary_bytes: u64 = summaries.iter().map(|info| info.object.length).sum();
    println!(
        "steady hit ratio {steady_ratio:.4}; {} summaries of {summary_bytes} bytes",
        summaries.len()
    );

    let (manifest, compaction) =
        (fixture.tree.get_manifest(), fixture.tree.plan_full_compaction().unwrap());
    print!("hit ratio after each step of a full compaction:");
    while fixture.run_step(&compaction).await {
        print!(" {:.4}", load.measure_hit_ratio(&fixture, Duration::from_secs(5)).await);
    }
    println!();
    assert_eq!(fixture.tree.get_manifest().heat_summaries, manifest.heat_summaries);

    let throttle = Fault::Throttle { requests_per_second: 3500, prefix_depth: Some(0) };
    fixture.backend.set_faults([FaultRule::new(throttle).with_method(Method::Get)]);
    fixture.restart(disk_bytes).await;
    println!("demand loading: {:.1} s", load.measure_recovery(&fixture, 0.95 * steady_ratio).await);
    sleep(Duration::from_secs(10)).await;

    fixture.restart(disk_bytes).await;
    let (tree, backend) = (fixture.tree.clone(), fixture.backend.clone());
    let warm_up = tokio::spawn(async move {
        let (start, initial_bytes) = (Instant::now(), backend.get_statistics().bytes_read);
        while tree.warm_up_step().await != Ok(false) {}
        (start.elapsed().as_secs_f64(), backend.get_statistics().bytes_read - initial_bytes)
    });
    println!("with warm-up: {:.1} s", load.measure_recovery(&fixture, 0.95 * steady_ratio).await);
    let (seconds, read_bytes) = warm_up.map(Result::unwrap).await;
    let warm_up_bytes = fixture.context.get_statistics().warm_up_fetched_bytes_total;
    println!(
        "warm-up took {seconds:.1} s and {:.0}% of the link, {:.0}% with the reads; then hit ratio {:.4}",
        100.0 * warm_up_bytes as f64 / seconds / bytes_per_second,
        100.0 * read_bytes as f64 / seconds / bytes_per_second,
        load.measure_hit_ratio(&fixture, Duration::from_secs(2)).await,
    );
}
