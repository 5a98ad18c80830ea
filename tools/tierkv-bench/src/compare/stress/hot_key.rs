//! The write latency of one counter that many connections increment.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use mio::Events;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Deployment, Figures};
use crate::arrivals::Arrivals;
use crate::client::Client;
use crate::resp::{Frame, get_error_code, parse_frame, write_command};
use crate::socket::{Poller, Socket};
use crate::statistics::Statistics;
use crate::topology::get_tag_slot;

const KEY: &str = "bench:hot-key";
const CONNECTION_COUNT: usize = 100;
const WRITES_PER_S: f64 = 2000.0;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Connection {
    socket: Socket,
    output: Vec<u8>,
    /// The intended send times of the unanswered increments.
    start_times_ns: VecDeque<u64>,
    last_value: i64,
}

#[derive(Default)]
struct Replies {
    values: BTreeSet<i64>,
    error_count: usize,
    statistics: Statistics,
}

impl Connection {
    fn check_replies(&mut self, replies: &mut Replies, now_ns: u64) -> anyhow::Result<()> {
        while let Some((frame, length)) = parse_frame(self.socket.get_input())? {
            let start_ns = self.start_times_ns.pop_front().context("a reply has no request")?;
            let error_code = match frame {
                Frame::Integer(value)
                    if value > self.last_value && replies.values.insert(value) =>
                {
                    self.last_value = value;
                    None
                }
                Frame::Error(message) => Some(get_error_code(message)),
                _ => {
                    bail!("wrong answer: INCR did not return a new value above {}", self.last_value)
                }
            };
            replies.error_count += usize::from(error_code.is_some());
            replies.statistics.record_write(
                now_ns - start_ns,
                error_code,
                TIMEOUT.as_nanos() as u64,
            );
            self.socket.consume_input(length);
        }
        Ok(())
    }
}

pub fn run_scenario(deployment: &Deployment, duration: Duration) -> anyhow::Result<Figures> {
    let (topology, mut poller) = (deployment.fetch_topology()?, Poller::new()?);
    let connect_client = |index: usize| {
        let address = match topology.has_endpoints {
            true => topology.nodes[index % topology.nodes.len()],
            false => topology.get_owner(get_tag_slot(KEY.as_bytes())),
        };
        let mut client = Client::connect(address, &deployment.credentials, TIMEOUT)?;
        topology.prepare_client(&mut client).map(|()| client)
    };
    connect_client(0)?.execute(&["SET", KEY, "0"])?;
    let mut connections = Vec::new();
    for index in 0..CONNECTION_COUNT {
        let socket = Socket::from_client(connect_client(index)?, poller.get_registry(), index)?;
        let (output, start_times_ns) = Default::default();
        connections.push(Connection { socket, output, start_times_ns, last_value: 0 });
    }
    let Replies { values, error_count, statistics } =
        send_increments(&mut connections, &mut poller, duration)?;
    let reply = connect_client(0)?.execute(&["GET", KEY])?;
    let value: usize = reply.as_text().context("the final GET failed")?.parse()?;
    ensure!(
        (values.len()..=values.len() + error_count).contains(&value),
        "wrong answer: the counter is {value} after {} increments and {error_count} errors",
        values.len()
    );
    let latency = statistics.write_latency.summarize();
    Ok(Figures::from([
        ("writes", values.len() as f64),
        ("failed_writes", error_count as f64),
        ("write_p50_ms", latency.p50_ms),
        ("write_p99_ms", latency.p99_ms),
    ]))
}

fn send_increments(
    connections: &mut [Connection],
    poller: &mut Poller,
    duration: Duration,
) -> anyhow::Result<Replies> {
    let (mut random, mut events) = (SmallRng::from_os_rng(), Events::with_capacity(1024));
    let mut arrivals = Arrivals::new(WRITES_PER_S, None, 0, 1, &mut random);
    let (start_time, end_ns) = (Instant::now(), duration.as_nanos() as u64);
    let read_clock = || start_time.elapsed().as_nanos() as u64;
    let (mut replies, mut sent_count) = (Replies::default(), 0);
    loop {
        let due_ns = read_clock().min(end_ns);
        while let Some(start_ns) = arrivals.take_due(due_ns, 0, &mut random) {
            let connection = &mut connections[random.random_range(0..CONNECTION_COUNT)];
            write_command(&mut connection.output, &["INCR", KEY]);
            connection.start_times_ns.push_back(start_ns);
            connection.socket.send_output(&mut connection.output, usize::MAX)?;
            sent_count += 1;
        }
        if due_ns == end_ns && sent_count == replies.values.len() + replies.error_count {
            return Ok(replies);
        }
        ensure!(start_time.elapsed() < duration + TIMEOUT, "an INCR had no reply in {TIMEOUT:?}");
        let deadline_ns = (due_ns < end_ns).then(|| arrivals.get_deadline_ns(due_ns, 0));
        poller.wait_for_events(&mut events, read_clock(), deadline_ns)?;
        for event in &events {
            let Some(connection) = connections.get_mut(event.token().0) else { continue };
            let mut has_input = true;
            while has_input {
                has_input = connection.socket.receive_input(event.is_read_closed())?;
                connection.check_replies(&mut replies, read_clock())?;
            }
            connection.socket.send_output(&mut connection.output, usize::MAX)?;
        }
    }
}
