//! The event loop of one generator thread. Each step is bounded, so that neither a commit's burst of
//! replies nor a large write delays the fetches that are being timed.

use std::io;
use std::sync::{OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use mio::Events;

use super::checker::{Checker, Mismatch};
use super::sender::Sender;
use crate::client::{Client, Credentials};
use crate::socket::{Poller, Socket};
use crate::statistics::Statistics;
use crate::topology::Topology;
use crate::worker::Schedule;

pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Long, because a row with an unanswered write can no longer be checked.
const TIMEOUT: Duration = Duration::from_secs(60);
const MAX_SEND_LENGTH: usize = 128 << 10;
const MAX_REPLIES_PER_STEP: usize = 512;

/// Produces the requests of one phase.
pub trait Source {
    fn issue_requests(
        &mut self,
        sender: &mut Sender<'_>,
        checker: &mut Checker<'_>,
        now_ns: u64,
    ) -> anyhow::Result<Schedule>;

    /// Whether all threads should end the phase early.
    fn has_failed(&self, _checker: &Checker<'_>) -> bool {
        false
    }
}

struct Connection {
    /// `None` after a failure.
    socket: Option<Socket>,
    is_readable: bool,
    is_closing: bool,
    /// Whether the input buffer may hold complete replies.
    has_replies: bool,
    /// False from a send that the socket did not accept until its next event.
    is_writable: bool,
}

pub struct EventLoop<'a> {
    /// See `Session::reopens_connections`.
    pub reopens_connections: bool,
    sender: Sender<'a>,
    checker: Checker<'a>,
    topology: &'a Topology,
    credentials: &'a Credentials,
    poller: Poller,
    /// In the order of `sender.pipelines`.
    connections: Vec<Connection>,
}

impl<'a> EventLoop<'a> {
    pub fn connect(
        sender: Sender<'a>,
        checker: Checker<'a>,
        topology: &'a Topology,
        credentials: &'a Credentials,
    ) -> anyhow::Result<Self> {
        let mut event_loop = Self {
            reopens_connections: false,
            sender,
            checker,
            topology,
            credentials,
            poller: Poller::new()?,
            connections: Vec::new(),
        };
        let indexes = 0..event_loop.sender.pipelines.len();
        event_loop.connections =
            indexes.map(|index| event_loop.open_connection(index)).collect::<Result<_, _>>()?;
        Ok(event_loop)
    }

    fn open_connection(&self, index: usize) -> anyhow::Result<Connection> {
        let address = self.topology.nodes[index / self.sender.get_connections_per_node()];
        let open_socket = || {
            let mut client = Client::connect(address, self.credentials, TIMEOUT)?;
            self.topology.prepare_client(&mut client)?;
            Socket::from_client(client, self.poller.get_registry(), index)
        };
        Ok(Connection {
            socket: Some(open_socket().with_context(|| format!("cannot connect to {address}"))?),
            is_readable: false,
            is_closing: false,
            has_replies: false,
            is_writable: true,
        })
    }

    /// Runs until `source` has finished or any thread has set `stop_time`, and nothing is in flight.
    /// Sends each interval's statistics to `reports`.
    pub fn run_source(
        mut self,
        mut source: impl Source,
        start_time: Instant,
        stop_time: &OnceLock<Instant>,
        reports: &mpsc::Sender<Statistics>,
    ) -> anyhow::Result<Vec<Mismatch>> {
        let read_clock = || start_time.elapsed().as_nanos() as u64;
        let mut events = Events::with_capacity(1024);
        let mut report_at_ns = REPORT_INTERVAL.as_nanos() as u64;
        loop {
            let now_ns = read_clock();
            if now_ns >= report_at_ns {
                report_at_ns += REPORT_INTERVAL.as_nanos() as u64;
                self.close_expired_connections(now_ns);
                reports.send(std::mem::take(&mut self.checker.statistics))?;
            }
            let has_closed_connection =
                self.connections.iter().any(|connection| connection.socket.is_none());
            if has_closed_connection || source.has_failed(&self.checker) {
                stop_time.get_or_init(Instant::now);
            }
            let schedule = match stop_time.get() {
                Some(_) => Schedule::Finished,
                None => source.issue_requests(&mut self.sender, &mut self.checker, now_ns)?,
            };
            let has_work = self.send_requests(now_ns);
            let deadline_ns = match schedule {
                Schedule::Finished if self.sender.count_pending_requests() == 0 => break,
                _ if has_work => Some(0),
                Schedule::At(deadline_ns) => Some(deadline_ns),
                _ => None,
            };
            self.poller.wait_for_events(&mut events, read_clock(), deadline_ns)?;
            for event in &events {
                let Some(connection) = self.connections.get_mut(event.token().0) else { continue };
                connection.is_closing |= event.is_read_closed() || event.is_error();
                connection.is_readable |= event.is_readable() || connection.is_closing;
                connection.is_writable |= event.is_writable();
            }
            for index in 0..self.connections.len() {
                if let Err(error) = self.receive_replies(index, read_clock) {
                    self.close_connection(index, &error, read_clock());
                }
            }
        }
        reports.send(self.checker.statistics)?;
        Ok(self.checker.mismatches)
    }

    /// Returns whether any connection can make progress without a further event.
    fn send_requests(&mut self, now_ns: u64) -> bool {
        let mut has_work = false;
        for index in 0..self.connections.len() {
            let (connection, output) =
                (&mut self.connections[index], &mut self.sender.pipelines[index].output);
            let Some(socket) = &mut connection.socket else { continue };
            has_work |= connection.is_readable || connection.has_replies;
            if output.is_empty() || !connection.is_writable {
                continue;
            }
            match socket.send_output(output, MAX_SEND_LENGTH) {
                Ok(true) => has_work = true,
                Ok(false) => connection.is_writable = output.is_empty(),
                Err(error) => self.close_connection(index, &error, now_ns),
            }
        }
        has_work
    }

    #[inline]
    fn receive_replies(&mut self, index: usize, read_clock: impl Fn() -> u64) -> io::Result<()> {
        let connection = &mut self.connections[index];
        let Some(socket) = &mut connection.socket else { return Ok(()) };
        if !connection.has_replies {
            if !connection.is_readable {
                return Ok(());
            }
            connection.is_readable = socket.receive_input(connection.is_closing)?;
        }
        let (pending, now_ns) = (&mut self.sender.pipelines[index].pending, read_clock());
        connection.has_replies = false;
        for _ in 0..MAX_REPLIES_PER_STEP {
            match self.checker.check_reply(socket.get_input(), pending, now_ns)? {
                Some(length) => socket.consume_input(length),
                None => return Ok(()),
            }
        }
        connection.has_replies = true;
        Ok(())
    }

    fn close_expired_connections(&mut self, now_ns: u64) {
        for index in 0..self.connections.len() {
            let oldest = self.sender.pipelines[index].pending.front();
            if oldest.is_some_and(|request| now_ns > request.start_ns + TIMEOUT.as_nanos() as u64) {
                self.close_connection(index, &io::ErrorKind::TimedOut.into(), now_ns);
            }
        }
    }

    fn close_connection(&mut self, index: usize, error: &io::Error, now_ns: u64) {
        self.connections[index].socket = None;
        if error.kind() == io::ErrorKind::InvalidData {
            self.checker.statistics.record_wrong_answer(|| error.to_string());
        }
        let code = if error.kind() == io::ErrorKind::TimedOut { "TIMEOUT" } else { "CONNECTION" };
        self.checker.abandon_requests(&mut self.sender.pipelines[index].pending, code, now_ns);
        if self.reopens_connections
            && let Ok(connection) = self.open_connection(index)
        {
            self.sender.pipelines[index].output.clear();
            self.connections[index] = connection;
        }
    }
}
