//! Checks the order of a pipeline's reads while the first waits for an overdue write (R4).
//!
//! A writer renews a lease just before it expires, and increments a counter in the same commit. A read of both
//! keys then waits, and returns the new count. A read of only the counter has no reason of its own to wait.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::{FORWARDING_PORTS, Run};
use crate::client::Client;
use crate::failure::Check;
use crate::resp::Reply;

const LEASE_DURATION: Duration = Duration::from_millis(300);

pub(super) async fn check_read_order(run: Arc<Run>) {
    let (mut writer, mut reader) = (Client::new(&run.world), Client::new(&run.world));
    let acquisition = [format!("SET {{t0}}lease 1 PX {}", LEASE_DURATION.as_millis())];
    let renewal = ["PERSIST {t0}lease", "INCR {t0}count"].map(String::from);
    let reads = ["MGET {t0}lease {t0}count", "GET {t0}count"].map(String::from);
    while !run.stop.is_cancelled() {
        let expiry_time = Instant::now() + LEASE_DURATION;
        run.send_commands(&mut writer, &FORWARDING_PORTS, &acquisition).await;
        sleep_until(expiry_time - writer.random.draw_duration(1, 50)).await;
        let read = async {
            sleep(reader.random.draw_duration(5, 100)).await;
            run.send_commands(&mut reader, &FORWARDING_PORTS, &reads).await
        };
        let (_, replies) =
            tokio::join!(biased; run.send_commands(&mut writer, &FORWARDING_PORTS, &renewal), read);
        if let [Reply::Array(first), second @ (Reply::Text(_) | Reply::Null)] = &replies[..]
            && parse_count(second) < parse_count(&first[1])
        {
            run.world.failures.report(Check::History, format!("{reads:?} got {replies:?}"));
        }
    }
}

fn parse_count(reply: &Reply) -> u64 {
    if let Reply::Text(text) = reply {
        text.parse().expect("only INCR writes the counter")
    } else {
        0
    }
}
