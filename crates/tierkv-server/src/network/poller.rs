//! The epoll set of one thread's client sockets. It wakes the event loop, and without io_uring it also
//! selects the sockets to read and write.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Token};
use slab::Slab;

use super::socket::{ReceiveState, Socket};

const EVENTS_PER_CALL: usize = 1024;

pub(super) struct Poller {
    poll: mio::Poll,
    events: Events,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self { poll: mio::Poll::new()?, events: Events::with_capacity(EVENTS_PER_CALL) })
    }

    /// Returns a descriptor that signals readiness whenever one of the sockets does.
    pub fn clone_descriptor(&self) -> io::Result<OwnedFd> {
        self.poll.registry().as_fd().try_clone_to_owned()
    }

    /// Adds an edge-triggered registration, which ends when the socket is closed.
    pub fn add_socket(&self, socket: &Socket, index: usize) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        let descriptor = socket.stream.as_raw_fd();
        self.poll.registry().register(&mut SourceFd(&descriptor), Token(index), interest)
    }

    /// Reads and writes the sockets that are ready, and adds those with input to `readable_indexes`.
    pub fn handle_events(&mut self, sockets: &mut Slab<Socket>, readable_indexes: &mut Vec<usize>) {
        for _ in 0..=sockets.len() / EVENTS_PER_CALL {
            self.poll
                .poll(&mut self.events, Some(Duration::ZERO))
                .expect("epoll_wait without a timeout cannot fail");
            for event in &self.events {
                let Some(socket) = sockets.get_mut(event.token().0) else { continue };
                socket.send_directly();
                let is_ending = event.is_read_closed() || event.is_error();
                if (event.is_readable() || is_ending) && socket.receive_state == ReceiveState::Armed
                {
                    if socket.is_input_full() || socket.receive_directly() || is_ending {
                        socket.receive_state = ReceiveState::Idle;
                    }
                    readable_indexes.push(event.token().0);
                }
            }
            if self.events.iter().count() < EVENTS_PER_CALL {
                return;
            }
        }
    }
}
