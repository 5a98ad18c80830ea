//! One worker thread's io_uring: a multishot receive for each socket, and sends submitted together.
//!
//! A turn of the event loop costs one system call, however many connections it serves.
//!
//! Invariants:
//! - A socket's entry, and with it the descriptor and the send buffer, lives until the kernel has
//!   completed all of its operations.
//! - `send_buffer` is not modified while a send is in flight.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, Read};
use std::mem::ManuallyDrop;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::rc::Rc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::task::{Context, Poll, Waker};

use io_uring::types::{BufRingEntry, Fd};
use io_uring::{EnterFlags, IoUring, cqueue, opcode, squeue};
use slab::Slab;
use tierkv_runtime::{MemoryPool, Reservation};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, ReadBuf};

const SUBMISSION_QUEUE_LENGTH: u32 = 1024;
const RECEIVE_BUFFER_COUNT: usize = 256;
const RECEIVE_BUFFER_BYTES: usize = 8 * 1024;
const BUFFER_GROUP: u16 = 0;
/// With more unread bytes than this, a socket stops receiving and TCP flow control takes over.
const MAX_UNREAD_BYTES: usize = 128 * 1024;
/// Memory up to this size per socket is covered by the connection's fixed reservation.
pub(super) const RETAINED_BUFFER_BYTES: usize = 16 * 1024;

/// The low bits of an operation's `user_data`; the rest is the socket's index.
const RECEIVE_TAG: u64 = 0;
const SEND_TAG: u64 = 1;
const CANCEL_TAG: u64 = 2;
const TAG_BIT_COUNT: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReceiveState {
    Idle,
    Armed,
    Cancelling,
}

pub(super) struct Socket {
    stream: TcpStream,
    pub received: Vec<u8>,
    pub read_offset: usize,
    pub send_buffer: Vec<u8>,
    sent_byte_count: usize,
    receive_state: ReceiveState,
    pub is_end_of_input: bool,
    /// The `errno` of the first failed operation.
    pub error_code: Option<i32>,
    pub read_waker: Option<Waker>,
    pub write_waker: Option<Waker>,
    is_closed: bool,
    reservation: Reservation,
}

impl Socket {
    pub fn is_sending(&self) -> bool {
        !self.send_buffer.is_empty()
    }

    /// Reads what has queued up in the kernel while no receive was armed.
    pub fn read_directly(&mut self, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.receive_state != ReceiveState::Idle {
            return Poll::Pending;
        }
        match self
            .stream
            .read(buffer.initialize_unfilled_to(buffer.remaining().min(MAX_UNREAD_BYTES)))
        {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
            result => Poll::Ready(result.map(|byte_count| buffer.advance(byte_count))),
        }
    }

    pub fn shut_down(&self, direction: Shutdown) -> io::Result<()> {
        self.stream.shutdown(direction)
    }

    pub fn update_reservation(&mut self) {
        let byte_count = self.received.capacity().saturating_sub(RETAINED_BUFFER_BYTES)
            + self.send_buffer.capacity().saturating_sub(RETAINED_BUFFER_BYTES);
        crate::connection::resize_reservation(&mut self.reservation, byte_count);
    }
}

/// The descriptors through which the kernel picks a receive buffer, and the buffers themselves.
#[repr(C, align(65536))]
struct ReceiveBuffers {
    entries: [BufRingEntry; RECEIVE_BUFFER_COUNT],
    bytes: [[u8; RECEIVE_BUFFER_BYTES]; RECEIVE_BUFFER_COUNT],
}

pub(super) struct RingState {
    ring: IoUring,
    /// Leaked unless `Drop` has confirmed that the kernel no longer uses the sockets' buffers.
    pub sockets: ManuallyDrop<Slab<Socket>>,
    buffers: *mut ReceiveBuffers,
    buffer_tail: u16,
    /// Operations that wait for the next system call; at most three for each socket.
    queued_operations: Vec<squeue::Entry>,
    driver_waker: Option<Waker>,
    memory: MemoryPool,
}

pub(super) struct Ring(pub RefCell<RingState>);

impl Ring {
    /// Creates the ring and spawns its driver on the current `LocalRuntime`. Needs Linux 6.0.
    pub fn start(memory: &MemoryPool) -> io::Result<Rc<Self>> {
        let state = RingState::new(memory.clone())?;
        // SAFETY: `state.ring` owns the descriptor during this statement.
        let descriptor =
            unsafe { BorrowedFd::borrow_raw(state.ring.as_raw_fd()) }.try_clone_to_owned()?;
        // SAFETY: `readiness` owns the descriptor, which therefore stays open and unchanged.
        let readiness = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        let ring = Rc::new(Self(RefCell::new(state)));
        let driver = ring.clone();
        tokio::task::spawn_local(async move {
            poll_fn(|context| driver.0.borrow_mut().poll_driver(&readiness, context)).await;
        });
        Ok(ring)
    }
}

impl RingState {
    fn new(memory: MemoryPool) -> io::Result<Self> {
        let ring = IoUring::builder()
            .setup_single_issuer()
            // Deferred task work does not reliably wake an epoll waiter; see journal/network-io.md.
            .setup_coop_taskrun()
            .setup_taskrun_flag()
            .setup_submit_all()
            .setup_cqsize(4 * SUBMISSION_QUEUE_LENGTH)
            .build(SUBMISSION_QUEUE_LENGTH)?;
        let buffers = Box::into_raw(Box::<ReceiveBuffers>::new_zeroed()).cast::<ReceiveBuffers>();
        let mut state = Self {
            ring,
            sockets: ManuallyDrop::default(),
            buffers,
            buffer_tail: 0,
            queued_operations: Vec::new(),
            driver_waker: None,
            memory,
        };
        // SAFETY: `entries` is the first field, page-aligned and zeroed, and is freed only after
        // `Drop` has cancelled every operation.
        unsafe {
            state.ring.submitter().register_buf_ring_with_flags(
                buffers as u64,
                RECEIVE_BUFFER_COUNT as u16,
                BUFFER_GROUP,
                0,
            )?;
        }
        for buffer_id in 0..RECEIVE_BUFFER_COUNT as u16 {
            state.provide_buffer(buffer_id);
        }
        Ok(state)
    }

    pub fn add_socket(&mut self, stream: TcpStream) -> usize {
        self.sockets.insert(Socket {
            stream,
            received: Vec::new(),
            read_offset: 0,
            send_buffer: Vec::new(),
            sent_byte_count: 0,
            receive_state: ReceiveState::Idle,
            is_end_of_input: false,
            error_code: None,
            read_waker: None,
            write_waker: None,
            is_closed: false,
            reservation: self.memory.force_reserve(0),
        })
    }

    pub fn close_socket(&mut self, index: usize) {
        let socket = &mut self.sockets[index];
        socket.is_closed = true;
        // This completes the operations in flight. It fails only if the peer has already reset
        // the connection, which completes them too.
        let _ = socket.shut_down(Shutdown::Both);
        self.remove_if_finished(index);
    }

    /// Arms the multishot receive unless it is in flight.
    pub fn start_receive(&mut self, index: usize) {
        let socket = &mut self.sockets[index];
        if socket.receive_state == ReceiveState::Idle {
            socket.receive_state = ReceiveState::Armed;
            let operation = opcode::RecvMulti::new(Fd(socket.stream.as_raw_fd()), BUFFER_GROUP);
            self.queue_operation(operation.build(), index, RECEIVE_TAG);
        }
    }

    /// Sends the rest of the socket's `send_buffer`.
    pub fn start_send(&mut self, index: usize) {
        let socket = &self.sockets[index];
        let bytes = &socket.send_buffer[socket.sent_byte_count..];
        let operation =
            opcode::Send::new(Fd(socket.stream.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
        self.queue_operation(operation.build(), index, SEND_TAG);
    }

    fn queue_operation(&mut self, operation: squeue::Entry, index: usize, tag: u64) {
        self.queued_operations.push(operation.user_data((index as u64) << TAG_BIT_COUNT | tag));
        // The driver runs after the tasks that are already runnable, and submits for all of them.
        if let Some(waker) = self.driver_waker.take() {
            waker.wake();
        }
    }

    fn poll_driver(&mut self, readiness: &AsyncFd<OwnedFd>, context: &mut Context<'_>) -> Poll<()> {
        // Readiness is cleared before the system call, so that later completions set it again.
        while let Poll::Ready(Ok(mut guard)) = readiness.poll_read_ready(context) {
            guard.clear_ready();
        }
        self.enter_kernel();
        while let Some(completion) = { self.ring.completion().next() } {
            self.handle_completion(&completion);
        }
        let submission = self.ring.submission();
        let has_kernel_work = !submission.is_empty() || submission.cq_overflow();
        if has_kernel_work || !self.queued_operations.is_empty() {
            context.waker().wake_by_ref();
        } else {
            self.driver_waker = Some(context.waker().clone());
        }
        Poll::Pending
    }

    /// Submits the queued operations and collects completions, without blocking.
    fn enter_kernel(&mut self) {
        let mut submission = self.ring.submission();
        let count = self.queued_operations.len().min(submission.capacity() - submission.len());
        // SAFETY: by the module's invariants, descriptors and buffers outlive their operations.
        unsafe { submission.push_multiple(&self.queued_operations[..count]) }
            .expect("count is at most the free capacity");
        self.queued_operations.drain(..count);
        let submit_count = submission.len() as u32;
        if submit_count == 0 && !submission.taskrun() && !submission.cq_overflow() {
            return;
        }
        drop(submission);
        let flags = EnterFlags::GETEVENTS.bits();
        // SAFETY: no argument structure is passed.
        let result = unsafe { self.ring.submitter().enter::<()>(submit_count, 0, flags, None) };
        if let Err(error) = result {
            // EINTR, EAGAIN and EBUSY leave the operations queued for the next turn.
            tracing::debug!(%error, "io_uring_enter failed");
        }
    }

    fn handle_completion(&mut self, completion: &cqueue::Entry) {
        let index = (completion.user_data() >> TAG_BIT_COUNT) as usize;
        match completion.user_data() & ((1 << TAG_BIT_COUNT) - 1) {
            RECEIVE_TAG => self.handle_receive(index, completion.result(), completion.flags()),
            SEND_TAG => self.handle_send(index, completion.result()),
            _ => return,
        }
        self.remove_if_finished(index);
    }

    fn handle_receive(&mut self, index: usize, result: i32, flags: u32) {
        if let Some(buffer_id) = cqueue::buffer_select(flags) {
            // SAFETY: the kernel has filled this buffer, and leaves it alone until it is provided again.
            let buffer = unsafe { &(*self.buffers).bytes[usize::from(buffer_id)] };
            let socket = &mut self.sockets[index];
            socket.received.extend_from_slice(&buffer[..result.max(0) as usize]);
            socket.update_reservation();
            self.provide_buffer(buffer_id);
        }
        let socket = &mut self.sockets[index];
        if result == 0 {
            socket.is_end_of_input = true;
        } else if result < 0 && ![libc::ENOBUFS, libc::ECANCELED].contains(&-result) {
            socket.is_end_of_input = true;
            socket.error_code.get_or_insert(-result);
        }
        if let Some(waker) = socket.read_waker.take() {
            waker.wake();
        }
        if !cqueue::more(flags) {
            socket.receive_state = ReceiveState::Idle;
        } else if socket.received.len() > MAX_UNREAD_BYTES
            && socket.receive_state == ReceiveState::Armed
        {
            socket.receive_state = ReceiveState::Cancelling;
            let receive_user_data = (index as u64) << TAG_BIT_COUNT | RECEIVE_TAG;
            let operation = opcode::AsyncCancel::new(receive_user_data).build();
            self.queue_operation(operation, index, CANCEL_TAG);
        }
    }

    fn handle_send(&mut self, index: usize, result: i32) {
        let socket = &mut self.sockets[index];
        if result < 0 {
            socket.error_code.get_or_insert(-result);
        } else {
            socket.sent_byte_count += result as usize;
            if socket.sent_byte_count < socket.send_buffer.len() {
                return self.start_send(index);
            }
        }
        socket.sent_byte_count = 0;
        socket.send_buffer.clear();
        socket.send_buffer.shrink_to(RETAINED_BUFFER_BYTES);
        socket.update_reservation();
        if let Some(waker) = socket.write_waker.take() {
            waker.wake();
        }
    }

    fn remove_if_finished(&mut self, index: usize) {
        let socket = &self.sockets[index];
        if socket.is_closed && socket.receive_state == ReceiveState::Idle && !socket.is_sending() {
            self.sockets.remove(index);
        }
    }

    fn provide_buffer(&mut self, buffer_id: u16) {
        let entry_index = usize::from(self.buffer_tail) % RECEIVE_BUFFER_COUNT;
        self.buffer_tail = self.buffer_tail.wrapping_add(1);
        // SAFETY: the kernel reads an entry only after the tail has passed it, and the ring has an
        // entry for every buffer, so this one is free.
        unsafe {
            let entry = &mut (*self.buffers).entries[entry_index];
            entry.set_addr(&raw mut (*self.buffers).bytes[usize::from(buffer_id)] as u64);
            entry.set_len(RECEIVE_BUFFER_BYTES as u32);
            entry.set_bid(buffer_id);
            let tail = BufRingEntry::tail(self.buffers.cast()).cast_mut();
            AtomicU16::from_ptr(tail).store(self.buffer_tail, Ordering::Release);
        }
    }
}

impl Drop for RingState {
    fn drop(&mut self) {
        let everything = io_uring::types::CancelBuilder::any();
        let result = self.ring.submitter().register_sync_cancel(None, everything);
        if result.err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound) {
            // SAFETY: no operation is in flight, and neither field is used again.
            unsafe {
                ManuallyDrop::drop(&mut self.sockets);
                drop(Box::from_raw(self.buffers));
            }
        }
    }
}
