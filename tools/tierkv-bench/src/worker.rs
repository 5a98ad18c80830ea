//! The event loop of one generator thread.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use anyhow::bail;
use mio::Events;

use crate::dataset::{Dataset, KeyBuffer, Stamp};
use crate::generator::Generator;
use crate::oracle::WriteOutcome;
use crate::pool::Pool;
use crate::request::{Operation, Request};
use crate::socket::Poller;
use crate::statistics::Statistics;
use crate::tracker::Tracker;

const MAINTENANCE_INTERVAL: Duration = Poller::MAX_WAIT;
/// A node that leaves a request unanswered for this long may have been replaced, so the topology is refreshed.
const SUSPICION_NS: u64 = 400_000_000;

/// What a [`Source`] needs next.
pub enum Schedule {
    /// Call again at this time, or earlier.
    At(u64),
    /// Call again after a reply.
    AfterReply,
    /// No more requests follow.
    Finished,
}

/// Produces the requests of one phase.
pub trait Source {
    fn issue_requests(&mut self, worker: &mut Worker<'_>) -> anyhow::Result<Schedule>;
}

pub struct Worker<'a> {
    generator: &'a Generator,
    pub tracker: Tracker<'a>,
    pub pool: Pool,
    poller: Poller,
    key: KeyBuffer,
    topology_version: u64,
    phase_start: Instant,
    /// The time of the latest clock reading, from the start of the phase.
    pub now_ns: u64,
}

impl<'a> Worker<'a> {
    pub fn new(
        generator: &'a Generator,
        read_field_count: usize,
        phase_start: Instant,
    ) -> io::Result<Self> {
        let poller = Poller::new()?;
        Ok(Self {
            generator,
            tracker: Tracker::new(generator, read_field_count),
            pool: Pool::new(poller.get_registry().try_clone()?, &generator.options),
            poller,
            key: KeyBuffer::for_options(&generator.dataset.options),
            topology_version: 0,
            phase_start,
            now_ns: 0,
        })
    }

    /// Runs until `source` has finished and nothing is in flight. Sends each interval's statistics to `reports`.
    pub fn run_source(
        &mut self,
        source: &mut impl Source,
        interval: Duration,
        reports: &Sender<Statistics>,
    ) -> anyhow::Result<()> {
        let mut events = Events::with_capacity(1024);
        let (mut maintain_at_ns, mut report_at_ns) = (0, interval.as_nanos() as u64);
        loop {
            self.read_clock();
            while self.now_ns >= report_at_ns {
                reports.send(std::mem::take(&mut self.tracker.statistics))?;
                report_at_ns += interval.as_nanos() as u64;
            }
            if self.now_ns >= maintain_at_ns {
                self.maintain_connections()?;
                maintain_at_ns = self.now_ns + MAINTENANCE_INTERVAL.as_nanos() as u64;
            }
            self.pool.begin_pipeline();
            self.follow_redirects();
            let schedule = source.issue_requests(self)?;
            self.flush_connections();
            let deadline_ns = match schedule {
                Schedule::Finished if self.tracker.is_idle() => break,
                Schedule::At(deadline_ns) => Some(deadline_ns),
                _ => None,
            };
            self.read_clock();
            self.poller.wait_for_events(&mut events, self.now_ns, deadline_ns)?;
            events.iter().for_each(|event| self.handle_event(event));
        }
        reports.send(std::mem::take(&mut self.tracker.statistics))?;
        self.check_fatal_error()
    }

    fn read_clock(&mut self) {
        self.now_ns = self.phase_start.elapsed().as_nanos() as u64;
    }

    /// Adds `request` to the current pipeline. The caller has counted it in the tracker.
    #[inline]
    pub fn send_request(&mut self, request: Request) {
        let slot = self.key.set_key(request.operation.get_key_space(), request.key_index);
        let Some(connection) =
            self.pool.select_connection(slot, request.operation.get_lane(), self.now_ns)
        else {
            self.generator.topology.request_refresh();
            return self.tracker.fail_request(
                request,
                "CONNECTION",
                WriteOutcome::Refused,
                self.now_ns,
            );
        };
        let (dataset, key, output) = (&self.generator.dataset, &self.key, &mut connection.output);
        match request.operation {
            Operation::ReadRow | Operation::ReadAbsent => {
                dataset.encode_read(output, key, self.tracker.read_field_count)
            }
            Operation::Load => dataset.encode_write(output, key, request.key_index, Stamp::LOADED),
            Operation::Update => {
                let stamp =
                    Stamp { run_id: self.generator.oracle.run_id, version: request.version };
                dataset.encode_write(output, key, request.key_index, stamp);
            }
            Operation::Delete => Dataset::encode_key_command(output, "DEL", key),
            Operation::Increment => Dataset::encode_key_command(output, "INCR", key),
            Operation::Authenticate | Operation::DeclareRouting => {
                unreachable!("the pool sends the handshake")
            }
        }
        connection.pending.push_back(request);
    }

    fn follow_redirects(&mut self) {
        for (request, owner) in std::mem::take(&mut self.tracker.redirected) {
            self.generator.topology.request_refresh();
            let slot = self.key.set_key(request.operation.get_key_space(), request.key_index);
            self.pool.set_owner(slot, owner);
            self.send_request(request);
        }
    }

    pub fn flush_connections(&mut self) {
        while let Some(token) = self.pool.unflushed.pop() {
            if self
                .pool
                .connections
                .get_mut(token)
                .is_some_and(|connection| connection.flush_output().is_err())
            {
                self.fail_connection(token, "CONNECTION");
            }
        }
    }

    fn handle_event(&mut self, event: &mio::event::Event) {
        let token = event.token().0;
        self.read_clock();
        let Some(connection) = self.pool.connections.get_mut(token) else { return };
        let is_closing = event.is_read_closed() || event.is_error();
        let mut result = Ok(());
        if event.is_readable() || is_closing {
            let (source, tracker, now_ns) = (connection.address, &mut self.tracker, self.now_ns);
            result = connection.receive_replies(is_closing, |request, reply| {
                tracker.handle_reply(request, reply, source, now_ns)
            });
        }
        if let Err(error) = result.and_then(|()| connection.flush_output()) {
            if error.kind() == io::ErrorKind::InvalidData {
                self.tracker
                    .statistics
                    .record_wrong_answer(|| format!("{error}, from {}", connection.address));
            }
            self.fail_connection(token, "CONNECTION");
        }
    }

    fn fail_connection(&mut self, token: usize, code: &str) {
        let connection = self.pool.close_connection(token, self.now_ns);
        let outcome = match code {
            _ if !connection.socket.has_sent() => WriteOutcome::Refused,
            "CONNECTION" if self.generator.options.assume_crash_on_close => {
                WriteOutcome::Indeterminate
            }
            _ => WriteOutcome::Unanswered,
        };
        for request in connection.pending {
            self.tracker.fail_request(request, code, outcome, self.now_ns);
        }
        self.generator.topology.request_refresh();
    }

    fn check_fatal_error(&self) -> anyhow::Result<()> {
        match &self.tracker.fatal_error {
            Some(message) => bail!("{message}"),
            None => Ok(()),
        }
    }

    /// Adopts a new topology and closes the connections whose oldest request has timed out.
    fn maintain_connections(&mut self) -> anyhow::Result<()> {
        self.check_fatal_error()?;
        let watcher = &self.generator.topology;
        if self.topology_version != watcher.get_version() {
            self.topology_version = watcher.get_version();
            self.pool.set_topology(&watcher.get_topology());
        }
        let mut expired_tokens = Vec::new();
        for (token, connection) in &self.pool.connections {
            let age_ns = connection
                .pending
                .front()
                .map_or(0, |oldest| self.now_ns.saturating_sub(oldest.start_ns));
            if age_ns > self.generator.options.timeout.as_nanos() as u64 {
                expired_tokens.push(token);
            } else if age_ns > SUSPICION_NS {
                watcher.request_refresh();
            }
        }
        expired_tokens.into_iter().for_each(|token| self.fail_connection(token, "TIMEOUT"));
        Ok(())
    }

    pub fn is_stop_requested(&self) -> bool {
        self.generator.is_stop_requested.load(Ordering::Relaxed)
    }
}
