//! Moves bytes between one thread's sockets and its connections and peer links.
//!
//! An iteration receives on all sockets, starts one confirmation round for that input, lets the
//! connections run, and sends their replies. It ends when Tokio next polls its own descriptors.
//! See `journal/connection-path.md`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::OwnedFd;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Interval, MissedTickBehavior, Sleep};

use super::IoBackend;
use super::coalescing::{Coalescing, LOW_WATER_BYTES, compute_interval};
use super::poller::Poller;
use super::ring::Ring;
use super::socket::{ReceiveState, Socket};
use super::tcp_state::set_receive_low_water;
use crate::link::LinkDriver;
use crate::worker::Worker;

/// During a long iteration, replies are sent and peers are answered at this interval.
const CHECKPOINT_INTERVAL: Duration = Duration::from_micros(100);
/// Deferred task work wakes no epoll waiter. A socket's own event does, and this timer covers the rest.
const RING_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct SocketDriver {
    worker: Arc<Worker>,
    /// An entry lives until the kernel has completed all of its operations.
    pub sockets: Slab<Socket>,
    poller: Poller,
    ring: Option<Ring>,
    /// The sockets whose new input has no ticket yet.
    readable_indexes: Vec<usize>,
    /// Without a ring, the sockets with new output.
    sending_indexes: Vec<usize>,
    /// Present while the driver task is not scheduled.
    driver_waker: Option<Waker>,
    checkpoint_time: Instant,
    /// The read times of the coalescing sockets, in order. An entry that its socket lacks is outdated.
    coalesced_reads: VecDeque<(Instant, usize)>,
    /// Ends at the first of `coalesced_reads`, or earlier.
    coalescing_timer: Pin<Box<Sleep>>,
}

impl SocketDriver {
    /// Spawns the driver task on the current `LocalRuntime`.
    pub fn start(worker: Arc<Worker>, io_backend: IoBackend) -> io::Result<Rc<RefCell<Self>>> {
        let ring = match io_backend {
            IoBackend::Epoll => None,
            IoBackend::IoUring => Ring::new()
                .inspect_err(|error| tracing::info!(%error, "io_uring is unavailable; using epoll"))
                .ok(),
        };
        let poller = Poller::new()?;
        let descriptor = poller.clone_descriptor()?;
        // SAFETY: `readiness` owns the descriptor, which therefore stays open and unchanged.
        let readiness = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        let driver = Rc::new(RefCell::new(Self {
            worker: worker.clone(),
            sockets: Slab::new(),
            poller,
            ring,
            readable_indexes: Vec::new(),
            sending_indexes: Vec::new(),
            driver_waker: None,
            checkpoint_time: Instant::now(),
            coalesced_reads: VecDeque::new(),
            coalescing_timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }));
        let weak_driver = Rc::downgrade(&driver);
        tierkv_runtime::set_loop_checkpoint(move || {
            if let Some(driver) = weak_driver.upgrade() {
                driver.borrow_mut().run_due_checkpoint(Instant::now());
            }
        });
        let (task_driver, mut timer) = (driver.clone(), tokio::time::interval(RING_POLL_INTERVAL));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut links =
            LinkDriver::new(driver.clone(), &worker.links.lock(), worker.buffer_pool.clone());
        tokio::task::spawn_local(poll_fn(move |context| {
            links.poll_timer(context);
            // The first call adds the connections' frames to this submission; the second takes the input.
            links.poll_links(context);
            task_driver.borrow_mut().run_driver(&readiness, &mut timer, context);
            links.poll_links(context);
            Poll::<()>::Pending
        }));
        Ok(driver)
    }

    fn run_driver(
        &mut self,
        readiness: &AsyncFd<OwnedFd>,
        timer: &mut Interval,
        context: &mut Context<'_>,
    ) {
        self.driver_waker = None;
        let mut has_events = self.ring.as_ref().is_some_and(Ring::has_unannounced_work);
        // Readiness is cleared before the system calls, so that later input sets it again.
        while let Poll::Ready(Ok(mut guard)) = readiness.poll_read_ready(context) {
            guard.clear_ready();
            has_events = true;
        }
        while self.ring.is_some() && !self.sockets.is_empty() && timer.poll_tick(context).is_ready()
        {
            has_events = true;
        }
        if has_events {
            match &mut self.ring {
                Some(ring) => ring.run_task_work(&mut self.sockets, &mut self.readable_indexes),
                None => self.poller.handle_events(&mut self.sockets, &mut self.readable_indexes),
            }
            let now = Instant::now();
            tierkv_runtime::record_socket_receive(now.into_std());
            self.checkpoint_time = now + CHECKPOINT_INTERVAL;
        }
        self.send_output();
        self.run_coalesced_reads(context);
        if self.dispatch_input() {
            // The driver runs again directly behind those connections, and sends for all of them.
            return context.waker().wake_by_ref();
        }
        self.driver_waker = Some(context.waker().clone());
        if self.ring.as_ref().is_some_and(Ring::has_unannounced_work) {
            let _ = pin!(tokio::task::yield_now()).poll(context);
        }
    }

    pub fn get_coalescing_interval(&self) -> Duration {
        compute_interval(self.worker.server.engine.get_config().commit_interval.get())
    }

    /// Records a batch of requests after which the connection of socket `index` waits for a commit.
    #[inline]
    pub fn allow_coalescing(&mut self, index: usize, now: Instant) {
        let (interval, socket) = (self.get_coalescing_interval(), &mut self.sockets[index]);
        let Some(read_time) = socket.coalescing.record_batch(now, interval) else { return };
        if set_receive_low_water(&socket.stream, LOW_WATER_BYTES).is_ok() {
            self.coalesced_reads.push_back((read_time, index));
            self.wake_driver();
        } else {
            socket.coalescing = Coalescing::Off;
        }
    }

    #[inline]
    pub fn stop_coalescing(&mut self, index: usize) {
        if std::mem::take(&mut self.sockets[index].coalescing).get_read_time().is_some() {
            self.restore_low_water(index);
        }
    }

    /// The kernel then announces the input that it holds.
    fn restore_low_water(&self, index: usize) {
        set_receive_low_water(&self.sockets[index].stream, 1)
            .expect("the socket has accepted this option before");
    }

    /// Reads the input that a coalescing socket has not announced. Returns whether any is unread.
    pub fn receive_coalesced_input(&mut self, index: usize) -> bool {
        let socket = &mut self.sockets[index];
        // A direct read would overtake the input in those completions.
        if self.ring.as_mut().is_some_and(Ring::has_pending_completions) {
            self.stop_coalescing(index);
            return false;
        }
        while socket.receive_state == ReceiveState::Armed
            && !socket.is_input_full()
            && socket.receive_directly()
        {}
        socket.input_ticket = self.worker.routes.get_ticket();
        !socket.get_unread_bytes().is_empty()
    }

    fn run_coalesced_reads(&mut self, context: &mut Context<'_>) {
        if self.coalesced_reads.is_empty() {
            return;
        }
        let (now, interval) = (Instant::now(), self.get_coalescing_interval());
        while let Some((read_time, index)) =
            self.coalesced_reads.pop_front_if(|(time, _)| *time < now)
        {
            if self.sockets.get(index).and_then(|socket| socket.coalescing.get_read_time())
                != Some(read_time)
            {
                continue;
            }
            let has_input = self.receive_coalesced_input(index);
            self.readable_indexes.push(index);
            match self.sockets[index].coalescing.record_read(has_input, now, interval) {
                Some(read_time) => self.coalesced_reads.push_back((read_time, index)),
                None => self.restore_low_water(index),
            }
        }
        if let Some(&(read_time, _)) = self.coalesced_reads.front()
            && self.coalescing_timer.as_mut().poll(context).is_ready()
        {
            self.coalescing_timer.as_mut().reset(read_time);
            context.waker().wake_by_ref();
        }
    }

    fn send_output(&mut self) {
        if let Some(ring) = &mut self.ring {
            return ring.submit_operations(&mut self.sockets, &mut self.readable_indexes);
        }
        for index in self.sending_indexes.drain(..) {
            self.sockets.get_mut(index).into_iter().for_each(Socket::send_directly);
        }
    }

    /// Issues a ticket for new input, and wakes its connections. Returns whether there was any.
    fn dispatch_input(&mut self) -> bool {
        let (ticket, has_input) =
            (self.worker.routes.get_ticket(), !self.readable_indexes.is_empty());
        let mut expects_reads = false;
        for index in self.readable_indexes.drain(..) {
            if let Some(socket) = self.sockets.get_mut(index) {
                socket.input_ticket = ticket;
                expects_reads |= socket.expects_reads;
                socket.read_waker.take().into_iter().for_each(Waker::wake);
            }
        }
        if expects_reads {
            self.worker.routes.request_round();
        }
        has_input
    }

    #[inline]
    pub fn run_due_checkpoint(&mut self, now: Instant) {
        if now >= self.checkpoint_time {
            self.worker.routes.exchange_peer_messages();
            self.send_output();
            self.dispatch_input();
            if self.ring.as_ref().is_some_and(Ring::has_unannounced_work) {
                self.wake_driver();
            }
            self.checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
        }
    }

    pub fn add_socket(&mut self, stream: TcpStream) -> io::Result<usize> {
        let reservation = self.worker.server.client_memory.force_reserve(0);
        let socket = Socket::new(
            stream,
            self.worker.routes.get_ticket(),
            reservation,
            self.worker.buffer_pool.clone(),
        );
        self.poller.add_socket(&socket, self.sockets.vacant_key())?;
        Ok(self.sockets.insert(socket))
    }

    pub fn close_socket(&mut self, index: usize) {
        let socket = &mut self.sockets[index];
        (socket.is_closed, socket.coalescing) = (true, Coalescing::Off);
        // This completes the operations in flight. It fails only if the peer has already reset
        // the connection, which completes them too.
        let _ = socket.stream.shutdown(Shutdown::Both);
        match self.ring {
            Some(_) => Ring::remove_if_finished(&mut self.sockets, index),
            None => drop(self.sockets.remove(index)),
        }
    }

    /// Reads from a socket whose receive is not armed, and arms it once the kernel holds no more input.
    pub fn resume_receive(&mut self, index: usize) {
        let socket = &mut self.sockets[index];
        socket.receive_directly();
        socket.input_ticket = self.worker.routes.get_ticket();
        if socket.get_unread_bytes().is_empty() && !socket.is_end_of_input {
            socket.receive_state = ReceiveState::Armed;
            if let Some(ring) = &mut self.ring {
                ring.queue_receive(socket, index);
                self.wake_driver();
            }
        }
    }

    #[inline]
    pub fn start_send(&mut self, index: usize, bytes: &[u8]) {
        let mut buffer = Vec::new();
        self.worker.buffer_pool.reserve_bytes(&mut buffer, bytes.len());
        buffer.extend_from_slice(bytes);
        self.send_buffer(index, buffer);
    }

    #[inline]
    pub fn send_buffer(&mut self, index: usize, buffer: Vec<u8>) {
        let socket = &mut self.sockets[index];
        socket.set_output(buffer);
        match &mut self.ring {
            Some(ring) => ring.queue_send(socket, index),
            None => self.sending_indexes.push(index),
        }
        self.wake_driver();
    }

    #[inline]
    fn wake_driver(&mut self) {
        self.driver_waker.take().into_iter().for_each(Waker::wake);
    }
}

impl Drop for SocketDriver {
    fn drop(&mut self) {
        if self.ring.as_ref().is_some_and(|ring| !ring.cancel_operations()) {
            // The kernel may still read the send buffers.
            std::mem::forget(std::mem::take(&mut self.sockets));
        }
    }
}
