//! Reads from one node whether or not it owns the key, to catch a former owner that serves stale data.
//!
//! The reader does not wait for replies. So a paused node wakes up to reads that were sent after its successor had
//! acknowledged writes, and that it would answer wrongly from its cache.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tierkv_history::{Operation, Outcome};
use tierkv_testkit::client::Client;

use super::Recorder;
use super::session::{CONNECT_TIMEOUT, encode_commands};

const SEND_INTERVAL: Duration = Duration::from_millis(25);
const READS_PER_INTERVAL: usize = 8;
const MAX_PENDING_COUNT: usize = 4000;
/// How long after its last answer for a slot a node counts as that slot's former owner.
const FORMER_OWNER_PERIOD: Duration = Duration::from_secs(15);

pub fn read_from_node(recorder: &Recorder, address: SocketAddr) {
    let mut served_at = BTreeMap::new();
    while recorder.is_running() {
        if read_from_connection(recorder, address, &mut served_at).is_err() {
            std::thread::sleep(SEND_INTERVAL);
        }
    }
}

fn read_from_connection(
    recorder: &Recorder,
    address: SocketAddr,
    served_at: &mut BTreeMap<u16, Instant>,
) -> io::Result<()> {
    let mut client = Client::connect(address, &recorder.credentials, CONNECT_TIMEOUT)?;
    client.set_timeout(SEND_INTERVAL)?;
    let mut pending = VecDeque::new();
    while recorder.is_running() && pending.len() < MAX_PENDING_COUNT {
        let next_send = Instant::now() + SEND_INTERVAL;
        let topology = recorder.topology.get_topology();
        // Only slots that the node serves or has served. Others get MOVED and show nothing.
        let was_served =
            |slot| served_at.get(&slot).is_some_and(|time| time.elapsed() < FORMER_OWNER_PERIOD);
        let keys = (0..READS_PER_INTERVAL * recorder.addresses.len())
            .map(|_| recorder.choose_key(&mut rand::rng()));
        let keys =
            keys.filter(|key| was_served(key.slot) || topology.get_owner(key.slot) == address);
        let steps: Vec<_> = keys
            .take(READS_PER_INTERVAL)
            .map(|key| key.create_step(Operation::Read, false))
            .collect();
        let start_us = recorder.get_time_us();
        client.send(&encode_commands(steps.iter().flat_map(|step| &step.commands)))?;
        pending.extend(
            steps
                .into_iter()
                .map(|step| (topology.get_owner(step.key.slot) != address, step, start_us)),
        );
        while let Some((is_former_owner, step, start_us)) = pending.front() {
            let reply = match client.receive() {
                Err(error)
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) =>
                {
                    break;
                }
                reply => reply?,
            };
            let event =
                recorder.create_event(step, address, *start_us, recorder.get_time_us(), &reply);
            if matches!(event.outcome, Outcome::Completed(_)) {
                served_at.insert(step.key.slot, Instant::now());
            }
            if *is_former_owner {
                recorder.increment_count("reads from former owners");
            }
            recorder.record_events(&[event]);
            pending.pop_front();
        }
        std::thread::sleep(next_send.saturating_duration_since(Instant::now()));
    }
    Ok(())
}
