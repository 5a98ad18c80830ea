use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::Env;
use tierkv_store::{Fault, Priority, Store, StoreConfig};
use tokio::time::{Instant, sleep};

use crate::scenario::{ColdStart, create_bucket, get_quantile, read_block};

const SHARED_CAP: ColdStart = ColdStart {
    seed: 7,
    node_count: 40,
    reads_per_second: 300,
    segment_count: 30_000,
    hot_prefix_percent: 0,
    throttle: Fault::Throttle { requests_per_second: 3500, prefix_depth: Some(0) },
    duration_s: 20,
};

#[tokio::test(start_paused = true)]
async fn forty_nodes_share_one_cap() {
    let report = SHARED_CAP.run().await;
    assert!(
        report.successes_by_second.iter().all(|count| *count > 2800),
        "{:?}",
        report.successes_by_second
    );
    assert!(report.get_request_share(|statistics| statistics.throttled_requests_total) < 0.1);
    assert!(report.get_request_share(|statistics| statistics.retries_total) < 0.1);
    assert!(report.get_request_share(|statistics| statistics.hedges_total) < 0.03);
    assert!(report.overlap_count <= report.sum_nodes(|node| node.statistics.read_hedges_total));
    let mean_served_count = report.sum_nodes(|node| node.served_count) / 40;
    for mut node in report.nodes {
        assert!(
            node.served_count * 10 > mean_served_count * 7
                && node.served_count < node.read_count / 2
        );
        assert!(node.longest_read < Duration::from_secs(2));
        assert_eq!(node.failed_commit_count, 0);
        assert!(get_quantile(&mut node.commit_latencies, 0.9) < Duration::from_millis(150));
        assert!(node.compaction_read_count > 50);
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_prefix_does_not_slow_the_others() {
    let throttle = Fault::Throttle { requests_per_second: 300, prefix_depth: None };
    let workload = ColdStart {
        node_count: 2,
        reads_per_second: 2000,
        hot_prefix_percent: 50,
        throttle,
        ..SHARED_CAP
    };
    let report = workload.run().await;
    for node in &report.nodes {
        assert!(node.other_served_count * 100 >= node.other_read_count * 99);
        assert!(node.served_count > 20 * (980 + 240) && node.statistics.shed_calls_total > 10_000);
    }
    assert!(report.get_request_share(|statistics| statistics.throttled_requests_total) < 0.05);
}

#[tokio::test(start_paused = true)]
async fn limit_rises_and_is_removed_after_throttling_ends() {
    let (bucket, backend) = create_bucket(1);
    bucket.set_faults([Fault::Throttle { requests_per_second: 50, prefix_depth: Some(0) }.into()]);
    let store = Store::new(Env::for_test(1), backend, StoreConfig::default());
    let mut shed_counts = Vec::new();
    for second in 0..30 {
        if second == 10 {
            bucket.clear_faults();
        }
        for index in 0..1000 {
            let (store, key) = (store.clone(), format!("{}/{second}-{index}", index % 48));
            tokio::spawn(async move { read_block(&store, &key, 0, Priority::Read).await });
            sleep(Duration::from_millis(1)).await;
        }
        shed_counts.push(store.get_statistics().shed_calls_total);
    }
    assert!(shed_counts[9] > 8000 && shed_counts[17] == shed_counts[29], "{shed_counts:?}");
    let statistics = store.get_statistics();
    assert_eq!((statistics.bucket_read_rate_limit, statistics.limited_prefixes), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn hedges_stay_off_while_the_bucket_has_a_rate_limit() {
    let (bucket, backend) = create_bucket(1);
    bucket.set_faults([Fault::Throttle { requests_per_second: 50, prefix_depth: Some(0) }.into()]);
    let store = Store::new(Env::for_test(1), backend, StoreConfig::default());
    for index in 0..7000 {
        if index == 3000 {
            bucket.clear_faults();
        }
        let (store, key) = (store.clone(), format!("{}/{index}", index % 48));
        tokio::spawn(async move { read_block(&store, &key, 0, Priority::Read).await });
        sleep(Duration::from_millis(1)).await;
    }
    assert!(!store.is_throttled() && store.get_statistics().bucket_read_rate_limit > 0);
    assert!(!store.try_start_hedge());
}

#[tokio::test(start_paused = true)]
async fn log_replay_is_paced_and_succeeds_under_one_cap() {
    let (bucket, backend) = create_bucket(1);
    bucket.set_faults([Fault::Throttle { requests_per_second: 500, prefix_depth: Some(0) }.into()]);
    let stores: Vec<_> = (0..10)
        .map(|seed| Store::new(Env::for_test(seed), backend.clone(), StoreConfig::default()))
        .collect();
    let mut replays = tokio::task::JoinSet::new();
    for (store, reader_index) in
        stores.iter().flat_map(|store| (0..48).map(move |index| (store.clone(), index)))
    {
        replays.spawn(async move {
            let mut failure_count = 0;
            for index in 0..20 {
                let key = format!("{}/{reader_index}-{index}", reader_index % 3);
                failure_count += u32::from(!read_block(&store, &key, 0, Priority::Commit).await);
            }
            failure_count
        });
    }
    assert_eq!(replays.join_all().await.iter().sum::<u32>(), 0);
    let retry_count: u64 = stores.iter().map(|store| store.get_statistics().retries_total).sum();
    assert!(retry_count < 10 * 48 * 20 / 5, "{retry_count} retries");
}

/// Replays up to 128 log segments for each of three namespaces, and reads blocks of those that have finished.
/// Returns each namespace's replay time.
async fn restart_node(env: Env, store: Store, node_index: u64) -> Vec<Duration> {
    sleep(Duration::from_millis(env.next_u64() % 500)).await;
    let start = Instant::now();
    let replay_namespace = async |namespace: u64| {
        let read_log = async |index| {
            let key = format!("n{namespace}/log/{index}");
            while !read_block(&store, &key, 0, Priority::Commit).await {}
        };
        join_all((0..env.next_u64() % 128).map(read_log)).await;
        let store = store.clone();
        tokio::spawn(async move {
            for index in 0.. {
                let (store, key) = (store.clone(), format!("{}-{namespace}/{index}", index % 16));
                tokio::spawn(async move { read_block(&store, &key, 0, Priority::Read).await });
                sleep(Duration::from_millis(4)).await;
            }
        });
        start.elapsed()
    };
    join_all((3 * node_index..3 * node_index + 3).map(replay_namespace)).await
}

#[tokio::test(start_paused = true)]
async fn log_replay_gets_its_share_of_a_cap_beside_nodes_that_serve_reads() {
    let (bucket, backend) = create_bucket(1);
    bucket.set_faults([SHARED_CAP.throttle.into()]);
    let nodes = (0..40).map(|index| {
        let env = Env::for_test(index + 100);
        let store = Store::new(env.clone(), backend.clone(), StoreConfig::default());
        restart_node(env, store, index)
    });
    let slowest = join_all(nodes).await.concat().into_iter().max().unwrap();
    assert!(slowest < Duration::from_secs(7), "{slowest:?}");
}
