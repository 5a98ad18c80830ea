//! Requests from a second thread while the commit task makes a batch visible, in real time.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};
use std::task::{Context, Wake};
use std::time::Duration;

use tierkv_engine::{Admission, Ticket, WriteRequest};

use crate::harness::{Cluster, Node, get_reply};

/// Enough for the commit task to release the write lock many times for one batch.
const KEY_COUNT: usize = 10_000;
const ROUND_COUNT: usize = 5;

/// Returns the keys in record order, in which they leave the write queue.
fn create_sorted_keys(node: &Node) -> Vec<String> {
    let mut keys: Vec<String> = (0..KEY_COUNT).map(|index| index.to_string()).collect();
    keys.sort_by_key(|key| node.hash_key(key).position);
    keys
}

/// Writes all `keys` in one batch, after a FLUSHALL if `is_clearing`. Returns the last ticket.
fn submit_batch(node: &Node, keys: &[String], is_clearing: bool) -> Ticket {
    node.namespace.pause_commits(Duration::from_millis(500));
    if is_clearing {
        node.namespace.clear();
    }
    let tickets: Vec<_> = keys.iter().map(|key| node.submit_write(key, Some("v"), None)).collect();
    tickets.into_iter().next_back().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_after_flushall_stays_visible_to_transactions_during_its_commit() {
    let node = Cluster::create(1).await.take_over().await;
    let (keys, absent_count) = (create_sorted_keys(&node), Arc::new(AtomicUsize::new(0)));
    let read_first_key = || {
        let absent_count = absent_count.clone();
        node.namespace.submit(node.create_request(&keys[0], move |transaction, key| {
            absent_count.fetch_add(transaction.get(key).is_none().into(), Ordering::Relaxed);
            String::new()
        }))
    };
    for _ in 0..ROUND_COUNT {
        let mut ticket = submit_batch(&node, &keys, true);
        while ticket.try_take().is_none() {
            read_first_key();
        }
        (0..KEY_COUNT).for_each(|_| drop(read_first_key()));
    }
    assert_eq!(absent_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_after_an_acknowledged_write_does_not_count_that_write() {
    let node = Cluster::create(2).await.take_over().await;
    let keys = create_sorted_keys(&node);
    let last_key = &keys[KEY_COUNT - 1];
    for _ in 0..ROUND_COUNT {
        let mut ticket = submit_batch(&node, &keys, false);
        while ticket.try_take().is_none() {
            std::hint::spin_loop();
        }
        let watches = vec![node.namespace.watch(node.hash_key(last_key))];
        let request = node
            .create_request(last_key, |transaction, _| transaction.has_watch_failed().to_string());
        let ticket = node.namespace.submit(WriteRequest { watches, ..request });
        assert_eq!(get_reply(ticket).await.unwrap(), "false");
    }
}

/// Blocks the thread that wakes it, and records when that thread continues.
struct BlockingWaker {
    barrier: Barrier,
    has_resumed: AtomicBool,
}

impl Wake for BlockingWaker {
    fn wake(self: Arc<Self>) {
        self.barrier.wait();
        std::thread::sleep(Duration::from_millis(300));
        self.has_resumed.store(true, Ordering::SeqCst);
    }
}

/// A purge relies on `fence` to have dropped the epoch's rows and its claim on the SSD cache.
#[tokio::test]
async fn second_fence_returns_only_after_the_first_has_finished() {
    let node = Cluster::create(1).await.take_over().await;
    let waker = Arc::new(BlockingWaker { barrier: Barrier::new(2), has_resumed: false.into() });
    let fenced = pin!(node.namespace.wait_until_fenced());
    assert!(fenced.poll(&mut Context::from_waker(&waker.clone().into())).is_pending());
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| {
        scope.spawn(|| runtime.block_on(async { node.namespace.fence() }));
        waker.barrier.wait();
        node.namespace.fence();
        assert!(waker.has_resumed.load(Ordering::SeqCst));
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_that_a_scan_returned_is_visible_to_a_later_read() {
    for seed in 0..ROUND_COUNT as u64 {
        let node = Cluster::create(seed).await.take_over().await;
        let keys = create_sorted_keys(&node);
        let last_key = &keys[KEY_COUNT - 1];
        let cursor = node.hash_key(last_key).position;
        let _ticket = submit_batch(&node, &keys, false);
        while node.namespace.scan(cursor, 1).await.unwrap().records.is_empty() {}
        assert_eq!(node.get(last_key).await.as_deref(), Some("v"));
    }
}

#[tokio::test]
async fn writes_behind_a_long_transaction_do_not_block_their_thread_and_keep_their_order() {
    let node = Cluster::create(1).await.take_over().await;
    let barrier = Barrier::new(2);
    for has_later_write in [false, true] {
        node.delete("key").await;
        let deferred = std::thread::scope(|scope| {
            scope.spawn(|| {
                let hold_lock =
                    |_: &mut tierkv_engine::Transaction| (0..2).for_each(|_| _ = barrier.wait());
                while node
                    .namespace
                    .try_write(0, Admission::Admitted, std::iter::empty(), hold_lock)
                    .is_none()
                {}
            });
            barrier.wait();
            node.submit_append("key", "1", None);
            let ticket = node.submit_append("key", "2", None);
            barrier.wait();
            ticket
        });
        if has_later_write {
            get_reply(node.namespace.clear()).await.unwrap();
        }
        assert_eq!(get_reply(deferred).await.unwrap(), "12");
        assert_eq!(node.get("key").await.is_none(), has_later_write);
    }
}
