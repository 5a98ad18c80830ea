//! Non-blocking sockets with buffers, and a poller with a precise timer.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::client::Client;

const TIMER_TOKEN: Token = Token(usize::MAX);
const MAX_READ_LENGTH: usize = 256 << 10;

pub struct Socket {
    stream: TcpStream,
    /// The length of the prefix of the caller's output buffer that has been sent.
    sent_length: usize,
    has_sent: bool,
    input: Vec<u8>,
    consumed_length: usize,
    received_length: usize,
}

impl Socket {
    pub fn register(mut stream: TcpStream, registry: &Registry, token: usize) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        registry.register(&mut stream, Token(token), Interest::READABLE | Interest::WRITABLE)?;
        let input = vec![0; 4 << 10];
        Ok(Self {
            stream,
            sent_length: 0,
            has_sent: false,
            input,
            consumed_length: 0,
            received_length: 0,
        })
    }

    pub fn from_client(client: Client, registry: &Registry, token: usize) -> io::Result<Self> {
        let stream = client.into_stream();
        stream.set_nonblocking(true)?;
        Self::register(TcpStream::from_std(stream), registry, token)
    }

    /// False while no byte has been sent, so that no pending write can have been applied.
    pub fn has_sent(&self) -> bool {
        self.has_sent
    }

    /// Sends at most `max_length` further bytes of `output`, to which the caller may only append.
    /// Returns whether bytes remain that the socket may accept at once.
    pub fn send_output(&mut self, output: &mut Vec<u8>, max_length: usize) -> io::Result<bool> {
        let end = output.len().min(self.sent_length.saturating_add(max_length));
        while self.sent_length < end {
            match self.stream.write(&output[self.sent_length..end]) {
                Ok(length) => (self.sent_length, self.has_sent) = (self.sent_length + length, true),
                Err(error) => match error.kind() {
                    io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected => break,
                    _ => return Err(error),
                },
            }
        }
        let can_continue = self.sent_length == end && end < output.len();
        if self.sent_length * 2 >= output.len() {
            output.drain(..std::mem::take(&mut self.sent_length));
        }
        Ok(can_continue)
    }

    /// Reads once. Returns whether the socket may have more input.
    ///
    /// A short read means that the socket is drained, unless `is_closing`: then the end of the stream follows it.
    pub fn receive_input(&mut self, is_closing: bool) -> io::Result<bool> {
        let was_full = self.received_length == self.input.len();
        if was_full && (self.input.len() < MAX_READ_LENGTH || self.consumed_length == 0) {
            self.input.resize(self.input.len() * 2, 0);
        }
        self.input.copy_within(self.consumed_length..self.received_length, 0);
        self.received_length -= std::mem::take(&mut self.consumed_length);
        match self.stream.read(&mut self.input[self.received_length..]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(length) => self.received_length += length,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(is_closing || self.received_length == self.input.len())
    }

    pub fn get_input(&self) -> &[u8] {
        &self.input[self.consumed_length..self.received_length]
    }

    pub fn consume_input(&mut self, length: usize) {
        self.consumed_length += length;
    }
}

pub struct Poller {
    poll: Poll,
    /// epoll's own timeout has a resolution of 1 ms, which would be added to every latency.
    timer: OwnedFd,
    timer_deadline_ns: u64,
}

impl Poller {
    pub const MAX_WAIT: Duration = Duration::from_millis(20);

    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let descriptor = timer.as_raw_fd();
        poll.registry().register(&mut SourceFd(&descriptor), TIMER_TOKEN, Interest::READABLE)?;
        Ok(Self { poll, timer, timer_deadline_ns: 0 })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Waits for an event, `deadline_ns` or [`Self::MAX_WAIT`]. The timer's event has no socket's token.
    pub fn wait_for_events(
        &mut self,
        events: &mut Events,
        now_ns: u64,
        deadline_ns: Option<u64>,
    ) -> io::Result<()> {
        let mut timeout = Self::MAX_WAIT;
        match deadline_ns {
            Some(deadline_ns) if deadline_ns <= now_ns => timeout = Duration::ZERO,
            Some(deadline_ns) if deadline_ns != self.timer_deadline_ns => {
                self.timer_deadline_ns = deadline_ns;
                let it_value = Timespec::try_from(Duration::from_nanos(deadline_ns - now_ns))
                    .map_err(io::Error::other)?;
                let setting = Itimerspec { it_interval: Timespec::default(), it_value };
                rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
            }
            _ => {}
        }
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }
}
