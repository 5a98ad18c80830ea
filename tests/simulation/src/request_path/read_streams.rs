//! Checks the order of a connection's commands on a counter that changes all the time, while short stalls
//! make owners and replicas answer them in turn (F9).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::NetworkFaults;
use tokio::time::{sleep, timeout};

use super::{FORWARDING_PORTS, Run};
use crate::client::Client;
use crate::failure::Check;
use crate::parameters::get_peer_address;
use crate::resp::{Connection, Reply};

const READER_COUNT: usize = 8;
const STREAM_LENGTH: usize = 30;
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn check_read_streams(run: Arc<Run>) {
    // The highest count in any reply so far.
    let highest_count = AtomicU64::new(0);
    let readers = Vec::from_iter((0..READER_COUNT).map(|_| run_reader(&run, &highest_count)));
    tokio::join!(biased; stall_nodes(&run), run_writer(&run, &highest_count), join_all(readers));
}

/// Delays all that single nodes send, for less time than failure detection takes.
async fn stall_nodes(run: &Run) {
    let (world, mut random) = (&run.world, run.world.create_random());
    while !run.stop.is_cancelled() {
        let address = get_peer_address(random.draw(0..world.machines.len()));
        let delay = random.draw_duration(2, 40);
        let (latency, jitter) = random.choose(&[(delay, Duration::ZERO), (Duration::ZERO, delay)]);
        let faults = NetworkFaults { latency, jitter, ..NetworkFaults::default() };
        let is_stalled = random.draw_flag(0.3);
        let faults = if is_stalled { faults } else { world.get_healthy_network() };
        world.network.set_sender_faults(address, faults);
        sleep(random.draw_duration(1, 10)).await;
    }
    world.network.clear_sender_faults();
}

async fn run_writer(run: &Run, highest_count: &AtomicU64) {
    let (mut client, command) = (Client::new(&run.world), ["INCR {t0}stream".to_string()]);
    while !run.stop.is_cancelled() {
        let replies = run.send_commands(&mut client, &FORWARDING_PORTS, &command).await;
        highest_count
            .fetch_max(replies.iter().find_map(parse_count).unwrap_or(0), Ordering::Relaxed);
        sleep(Duration::from_millis(1)).await;
    }
}

async fn run_reader(run: &Run, highest_count: &AtomicU64) {
    let mut random = run.world.create_random();
    while !run.stop.is_cancelled() {
        sleep(random.draw_duration(1, 50)).await;
        let (port, process) = (random.choose(&FORWARDING_PORTS), run.choose_process(&mut random));
        let stream = process.and_then(|process| process.connect_to_port(port, random.draw(0..2)));
        let Some(stream) = stream else { continue };
        let (mut connection, mut sent) = (Connection::new(stream), Vec::new());
        let write_probability = random.choose(&[0.0, 0.0, 0.1]);
        for _ in 0..STREAM_LENGTH {
            let is_write = random.draw_flag(write_probability);
            let command = format!("{} {{t0}}stream", if is_write { "INCR" } else { "GET" });
            sent.push((is_write, highest_count.load(Ordering::Relaxed)));
            connection.send_commands(std::iter::once(&command)).await;
            sleep(Duration::from_millis(random.choose(&[0, 1, 3, 8]))).await;
        }
        let mut previous_count = 0;
        for (index, (is_write, known_count)) in sent.into_iter().enumerate() {
            let Ok(Some(reply)) = timeout(REPLY_TIMEOUT, connection.receive_reply()).await else {
                break;
            };
            let Some(count) = parse_count(&reply) else { continue };
            if count < previous_count.max(known_count) + u64::from(is_write) {
                let message = format!(
                    "command {index} of a stream got {count} after {previous_count}; \
                     is_write={is_write}, and {known_count} was known when it was sent"
                );
                return run.world.failures.report(Check::History, message);
            }
            previous_count = count;
            highest_count.fetch_max(count, Ordering::Relaxed);
        }
    }
}

/// Returns `None` for an error.
fn parse_count(reply: &Reply) -> Option<u64> {
    match reply {
        Reply::Null => Some(0),
        Reply::Integer(count) => Some(*count),
        Reply::Text(text) => Some(text.parse().expect("only INCR writes the counter")),
        _ => None,
    }
}
