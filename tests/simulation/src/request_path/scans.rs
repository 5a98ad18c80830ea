//! Scans that pause between pages, and send each page to a random forwarding port of a random node.

use std::sync::Arc;

use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep};

use super::{FORWARDING_PORTS, Run};
use crate::client::Client;
use crate::failure::Check;
use crate::keyspace::ClusterScan;
use crate::recovery::list_epochs;
use crate::world::PROGRESS_TIMEOUT;

pub const KEY_COUNT: usize = 48;
/// The keys below this index are deleted before the first scan.
const DELETED_KEY_COUNT: usize = 8;
/// With few namespaces, each has several pages of the minimum size.
const VALUE_BYTES: usize = 6000;

pub fn get_scanned_key(index: usize) -> String {
    format!("scanned{index}")
}

pub(super) async fn write_scanned_keys(run: &Run) {
    let value = "x".repeat(VALUE_BYTES);
    let writes = (0..KEY_COUNT).map(|index| format!("SET {} {value}", get_scanned_key(index)));
    run.complete_commands(&Vec::from_iter(writes)).await;
    let deletes = (0..DELETED_KEY_COUNT).map(|index| format!("DEL {}", get_scanned_key(index)));
    run.complete_commands(&Vec::from_iter(deletes)).await;
}

/// Checks that each scan lists exactly the keys that exist. A page that fails is repeated.
pub(super) async fn check_scans(run: Arc<Run>) {
    let (world, mut client) = (&run.world, Client::new(&run.world));
    while !run.stop.is_cancelled() {
        let options = format!(" MATCH scanned* COUNT {}", client.random.choose(&[1, 4000]));
        let (mut scan, epochs) =
            (ClusterScan::new(&client).with_options(options), list_epochs(world));
        let mut page_time = Instant::now();
        loop {
            let max_pause_ms = if run.stop.is_cancelled() { 10 } else { 500 };
            sleep(client.random.draw_duration(1, max_pause_ms)).await;
            world.check_deadline(page_time + PROGRESS_TIMEOUT, || "a page of SCAN".into()).await;
            client.port = client.random.choose(&FORWARDING_PORTS);
            let Some(process) = run.choose_process(&mut client.random) else { continue };
            match scan.read_page(&mut client, &process).await {
                Some(true) => break,
                Some(false) => page_time = Instant::now(),
                None => record_probe("pipeline.scan_page_repeated"),
            }
        }
        if list_epochs(world) != epochs {
            record_probe("pipeline.scan_spans_move");
        }
        for index in 0..KEY_COUNT {
            let (key, exists) = (get_scanned_key(index), index >= DELETED_KEY_COUNT);
            if scan.is_listed(&key) != exists {
                world
                    .failures
                    .report(Check::History, format!("SCAN disagrees with {key}; exists: {exists}"));
            }
        }
    }
}
