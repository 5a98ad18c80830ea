//! Group commit, store faults during a commit, and the queue limit.

use std::time::Duration;

use tierkv_engine::{CommitMode, WriteError};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, get_reply, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn pipelined_writes_share_a_commit_and_an_idle_owner_stops_writing() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    let tickets: Vec<_> = (0..1000).map(|_| node.submit_append("key", "x", None)).collect();
    assert_eq!(node.get("key").await, None, "a queued write is not visible");
    for (index, ticket) in tickets.into_iter().enumerate() {
        assert_eq!(get_reply(ticket).await.unwrap().len(), index + 1);
    }
    assert_eq!(node.engine.get_statistics().swaps_total, 1);
    sleep_seconds(50).await;
    assert_eq!(node.engine.get_statistics().swaps_total, 2, "W6 adds one empty swap");
}

#[tokio::test(start_paused = true)]
async fn write_applies_once_through_each_upload_fault() {
    let faults = [
        Fault::LostAck,
        Fault::Timeout,
        Fault::Conflict,
        Fault::Unavailable,
        Fault::DelayedApply(Duration::from_millis(300)),
        Fault::TornWrite { is_acknowledged: true },
        Fault::TornWrite { is_acknowledged: false },
        Fault::FlipUpload { is_acknowledged: true },
    ];
    for fault in faults {
        for (infix, commit_mode) in ["/manifest/", "/log/"].into_iter().flat_map(|infix| {
            [CommitMode::Embedded, CommitMode::Sequential].map(|mode| (infix, mode))
        }) {
            let mut cluster = Cluster::create(2).await;
            cluster.config.commit_mode = commit_mode;
            let node = cluster.take_over().await;
            cluster.backend.set_faults([FaultRule::new(fault).with_key(infix).with_count(3)]);
            let case = format!("{fault:?} on {infix}, {commit_mode:?}");
            for expected in ["x", "xx", "xxx"] {
                assert_eq!(
                    get_reply(node.submit_append("key", "x", None)).await.unwrap(),
                    expected,
                    "{case}"
                );
            }
            drop(node);
            assert_eq!(cluster.take_over().await.get("key").await.unwrap(), "xxx", "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn outage_fills_the_queue_to_its_limit_and_cached_reads_continue() {
    let mut cluster = Cluster::create(3).await;
    cluster.config.write_queue_bytes = 100_000;
    let node = cluster.take_over().await;
    node.set("cached", "old").await;
    cluster.backend.set_faults([FaultRule::new(Fault::Unavailable)]);

    let first = node.submit_append("counter", "x", Some("id"));
    let value = "v".repeat(1000);
    let mut tickets: Vec<_> = (0..200)
        .map(|index| node.submit_write(&format!("key{index}"), Some(&value), None))
        .collect();
    tickets.push(node.submit_write("cached", Some(&value), None));
    assert!(node.engine.get_statistics().queue_bytes <= 100_000);
    sleep_seconds(1200).await;
    let repeat = node.submit_append("counter", "x", Some("id"));
    assert_eq!(node.get("cached").await.unwrap(), "old");

    cluster.backend.set_faults([]);
    let mut accepted_count = 0;
    for (index, ticket) in tickets.into_iter().enumerate() {
        let result = get_reply(ticket).await;
        assert!(matches!(result, Ok(_) | Err(WriteError::QueueFull)));
        assert_eq!(node.get(&format!("key{index}")).await.is_some(), result.is_ok());
        accepted_count += usize::from(result.is_ok());
    }
    assert!((50..100).contains(&accepted_count), "accepted_count is {accepted_count}");
    assert_eq!(
        (get_reply(first).await.unwrap(), get_reply(repeat).await.unwrap()),
        ("x".into(), "x".into())
    );
}

#[tokio::test(start_paused = true)]
async fn reply_that_depends_on_a_queued_write_waits_for_it() {
    let cluster = Cluster::create(4).await;
    let node = cluster.take_over().await;
    let _write = node.submit_write("key", Some("value"), None);
    let mut dependent = node.namespace.submit(node.create_request("key", |_, _| String::new()));
    let mut independent = node.namespace.submit(node.create_request("other", |_, _| String::new()));
    assert_eq!(independent.try_take().unwrap().unwrap().confirmation, Some(0));
    assert!(dependent.try_take().is_none());
    assert_eq!(dependent.wait().await.unwrap().confirmation, Some(0));
    assert_eq!(node.get("key").await.unwrap(), "value");
}

#[tokio::test(start_paused = true)]
async fn full_batches_skip_the_interval_and_are_published_in_order() {
    let mut cluster = Cluster::create(5).await;
    cluster.config.batch_bytes = 1;
    cluster.config.commit_interval = Duration::from_secs(600).into();
    let node = cluster.take_over().await;
    cluster.backend.set_faults([FaultRule::new(Fault::Timeout).with_key("/log/").with_count(1)]);
    let start = tokio::time::Instant::now();
    let tickets: Vec<_> = (0..40).map(|_| node.submit_append("key", "x", None)).collect();
    for (index, ticket) in tickets.into_iter().enumerate() {
        assert_eq!(get_reply(ticket).await.unwrap().len(), index + 1);
        assert!(node.get("key").await.unwrap().len() > index);
    }
    assert!(start.elapsed() < cluster.config.commit_interval.get());
    drop(node);
    assert_eq!(cluster.take_over().await.get("key").await.unwrap().len(), 40);
}

#[tokio::test(start_paused = true)]
async fn batch_that_fills_during_an_outage_is_not_sent() {
    let mut cluster = Cluster::create(6).await;
    cluster.config.batch_bytes = 1;
    let node = cluster.take_over().await;
    cluster.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    let early_writes = ["a", "b"].map(|key| node.submit_write(key, Some("value"), None));
    sleep_seconds(2).await;
    let late_write = node.submit_write("c", Some("value"), None);
    sleep_seconds(2).await;
    node.namespace.fence();
    for ticket in early_writes {
        assert!(matches!(get_reply(ticket).await, Err(WriteError::Indeterminate)));
    }
    assert!(matches!(get_reply(late_write).await, Err(WriteError::NotOwner)));
}

#[tokio::test(start_paused = true)]
async fn rewriting_one_key_does_not_fill_the_queue() {
    let node = Cluster::create(7).await.take_over().await;
    let write_key =
        |key: &str, value: usize| node.submit_write(key, Some(&value.to_string()), None);
    (0..1000).for_each(|index| drop(write_key(&format!("key{index}"), 0)));
    let start_bytes = node.engine.get_statistics().queue_bytes;
    let ticket = (0..10_000).map(|value| write_key("key999", value)).reduce(|_, last| last);
    assert!(node.engine.get_statistics().queue_bytes < start_bytes + 1000);
    get_reply(ticket.unwrap()).await.unwrap();
    assert_eq!(node.get("key999").await.unwrap(), "9999");
}

#[tokio::test(start_paused = true)]
async fn short_store_hang_delays_a_write_by_less_than_a_second() {
    let cluster = Cluster::create(11).await;
    let node = cluster.take_over().await;
    node.set("key", "old").await;
    sleep_seconds(5).await;
    cluster.backend.set_faults([Fault::Timeout.into()]);
    let start_time = Instant::now();
    tokio::join!(node.set("key", "new"), async {
        sleep(Duration::from_millis(200)).await;
        cluster.backend.clear_faults();
    });
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn throttled_uploads_lengthen_the_commit_interval_until_throttling_ends() {
    let cluster = Cluster::create(12).await;
    let node = cluster.take_over().await;
    let count_puts_in_20_seconds = async || {
        let get_put_count = || node.engine.get_store().get_statistics().puts_total;
        let (initial_count, start_time) = (get_put_count(), Instant::now());
        while start_time.elapsed() < Duration::from_secs(20) {
            node.set("key", "value").await;
        }
        get_put_count() - initial_count
    };
    let normal_count = count_puts_in_20_seconds().await;
    let throttle = Fault::Throttle { requests_per_second: 8, prefix_depth: Some(0) };
    cluster.backend.set_faults([FaultRule::new(throttle).with_method(Method::Put)]);
    let throttled_count = count_puts_in_20_seconds().await;
    assert!(throttled_count < normal_count / 2, "{throttled_count} against {normal_count}");
    cluster.backend.clear_faults();
    count_puts_in_20_seconds().await;
    assert!(count_puts_in_20_seconds().await > normal_count * 9 / 10);
}
