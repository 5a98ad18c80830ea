//! One worker thread's io_uring: a multishot receive for each socket, and sends submitted together.
//!
//! Task work is deferred, so all packets that reach a socket during one iteration cost one receive.
//!
//! Invariants:
//! - A socket's entry, and with it the descriptor and the send buffer, lives until the kernel has
//!   completed all of its operations.
//! - A send buffer is not modified while a send is in flight.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};

use io_uring::types::{BufRingEntry, CancelBuilder, Fd};
use io_uring::{EnterFlags, IoUring, cqueue, opcode, squeue};
use slab::Slab;

use super::socket::{ReceiveState, Socket};

const SUBMISSION_QUEUE_LENGTH: u32 = 1024;
const RECEIVE_BUFFER_COUNT: usize = 128;
/// Not a power of two, so that the starts of the buffers use different cache sets.
const RECEIVE_BUFFER_BYTES: usize = 17 * 1024;
const BUFFER_GROUP: u16 = 0;
/// One system call runs at most 20 items of task work. With fewer completions than this, none are left.
const PARTIAL_RUN_COMPLETION_COUNT: usize = 8;

/// The low bits of an operation's `user_data`; the rest is the socket's index.
const RECEIVE_TAG: u64 = 0;
const SEND_TAG: u64 = 1;
const CANCEL_TAG: u64 = 2;
const TAG_BIT_COUNT: u32 = 2;

/// The descriptors through which the kernel picks a receive buffer, and the buffers themselves.
#[repr(C, align(65536))]
struct ReceiveBuffers {
    entries: [BufRingEntry; RECEIVE_BUFFER_COUNT],
    bytes: [[u8; RECEIVE_BUFFER_BYTES]; RECEIVE_BUFFER_COUNT],
}

pub(super) struct Ring {
    ring: IoUring,
    buffers: *mut ReceiveBuffers,
    buffer_tail: u16,
    /// Operations that wait for the next system call; at most three for each socket.
    queued_operations: Vec<squeue::Entry>,
    needs_task_work: bool,
    /// The latest run of task work had a completion.
    is_productive: bool,
}

impl Ring {
    /// Needs Linux 6.1.
    pub fn new() -> io::Result<Self> {
        let ring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .setup_taskrun_flag()
            .setup_submit_all()
            .setup_cqsize(4 * SUBMISSION_QUEUE_LENGTH)
            .build(SUBMISSION_QUEUE_LENGTH)?;
        let buffers = Box::into_raw(Box::<ReceiveBuffers>::new_zeroed()).cast::<ReceiveBuffers>();
        let queued_operations = Vec::new();
        let mut ring = Self {
            ring,
            buffers,
            buffer_tail: 0,
            queued_operations,
            needs_task_work: false,
            is_productive: false,
        };
        // SAFETY: `entries` is the first field, page-aligned and zeroed, and is freed only after
        // `Drop` has cancelled every operation.
        unsafe {
            ring.ring.submitter().register_buf_ring_with_flags(
                buffers as u64,
                RECEIVE_BUFFER_COUNT as u16,
                BUFFER_GROUP,
                0,
            )?;
        }
        for buffer_id in 0..RECEIVE_BUFFER_COUNT as u16 {
            ring.provide_buffer(buffer_id);
        }
        Ok(ring)
    }

    pub fn queue_receive(&mut self, socket: &Socket, index: usize) {
        let operation = opcode::RecvMulti::new(Fd(socket.stream.as_raw_fd()), BUFFER_GROUP);
        self.queue_operation(operation.build(), index, RECEIVE_TAG);
        self.needs_task_work = true;
    }

    #[inline]
    pub fn queue_send(&mut self, socket: &Socket, index: usize) {
        let bytes = socket.get_unsent_bytes();
        let operation =
            opcode::Send::new(Fd(socket.stream.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
        self.queue_operation(operation.build(), index, SEND_TAG);
    }

    #[inline]
    fn queue_operation(&mut self, operation: squeue::Entry, index: usize, tag: u64) {
        self.queued_operations.push(operation.user_data((index as u64) << TAG_BIT_COUNT | tag));
    }

    /// Returns whether [`Self::run_task_work`] is needed even if no socket becomes ready.
    #[inline]
    pub fn has_unannounced_work(&self) -> bool {
        self.needs_task_work
    }

    /// Returns whether the kernel has received input that no socket has been given yet.
    pub fn has_pending_completions(&mut self) -> bool {
        let has_overflow = self.ring.submission().cq_overflow();
        has_overflow || !self.ring.completion().is_empty()
    }

    /// Receives on all sockets that have input, and adds them to `readable_indexes`.
    pub fn run_task_work(&mut self, sockets: &mut Slab<Socket>, readable_indexes: &mut Vec<usize>) {
        for _ in 0..=sockets.len() / PARTIAL_RUN_COMPLETION_COUNT {
            self.needs_task_work = false;
            self.enter_kernel(EnterFlags::GETEVENTS);
            let completion_count = self.handle_completions(sockets, readable_indexes);
            let was_productive = std::mem::replace(&mut self.is_productive, completion_count > 0);
            if completion_count < PARTIAL_RUN_COMPLETION_COUNT {
                // The kernel can set this flag after the work has run, and then leaves it set.
                self.needs_task_work |=
                    (self.is_productive || was_productive) && self.ring.submission().taskrun();
                return;
            }
        }
        self.needs_task_work = true;
    }

    /// Submits the queued operations. A send to a socket with buffer space completes in this call.
    #[inline]
    pub fn submit_operations(
        &mut self,
        sockets: &mut Slab<Socket>,
        readable_indexes: &mut Vec<usize>,
    ) {
        let operation_count = self.queued_operations.len();
        if operation_count > 0 {
            self.enter_kernel(EnterFlags::empty());
            let completion_count = self.handle_completions(sockets, readable_indexes);
            self.needs_task_work |= completion_count < operation_count;
        }
    }

    /// Never blocks.
    fn enter_kernel(&mut self, flags: EnterFlags) {
        let mut submission = self.ring.submission();
        let count = self.queued_operations.len().min(submission.capacity() - submission.len());
        // SAFETY: by the module's invariants, descriptors and buffers outlive their operations.
        unsafe { submission.push_multiple(&self.queued_operations[..count]) }
            .expect("count is at most the free capacity");
        self.queued_operations.drain(..count);
        let submit_count = submission.len() as u32;
        drop(submission);
        // SAFETY: no argument structure is passed.
        let result =
            unsafe { self.ring.submitter().enter::<()>(submit_count, 0, flags.bits(), None) };
        if let Err(error) = result {
            // EINTR, EAGAIN and EBUSY leave the operations queued for the next iteration.
            tracing::debug!(%error, "io_uring_enter failed");
            self.needs_task_work = true;
        }
    }

    fn handle_completions(
        &mut self,
        sockets: &mut Slab<Socket>,
        readable_indexes: &mut Vec<usize>,
    ) -> usize {
        let mut completion_count = 0;
        while let Some(completion) = { self.ring.completion().next() } {
            completion_count += 1;
            let (index, result) =
                ((completion.user_data() >> TAG_BIT_COUNT) as usize, completion.result());
            match completion.user_data() & ((1 << TAG_BIT_COUNT) - 1) {
                RECEIVE_TAG => {
                    self.handle_receive(&mut sockets[index], index, result, completion.flags());
                    readable_indexes.push(index);
                }
                SEND_TAG => {
                    if sockets[index].record_send(usize::try_from(result).map_err(|_| -result)) {
                        self.queue_send(&sockets[index], index);
                    }
                }
                _ => continue,
            }
            Self::remove_if_finished(sockets, index);
        }
        let submission = self.ring.submission();
        self.needs_task_work |= !self.queued_operations.is_empty()
            || !submission.is_empty()
            || submission.cq_overflow();
        completion_count
    }

    fn handle_receive(&mut self, socket: &mut Socket, index: usize, result: i32, flags: u32) {
        if let Some(buffer_id) = cqueue::buffer_select(flags) {
            // SAFETY: the kernel has filled this buffer, and leaves it alone until it is provided again.
            let buffer = unsafe { &(*self.buffers).bytes[usize::from(buffer_id)] };
            socket.append_input(&buffer[..result.max(0) as usize]);
            self.provide_buffer(buffer_id);
        }
        if result == 0 {
            socket.end_input(None);
        } else if result < 0 && ![libc::ENOBUFS, libc::ECANCELED].contains(&-result) {
            socket.end_input(Some(-result));
        }
        if !cqueue::more(flags) {
            socket.receive_state = ReceiveState::Idle;
            socket.shrink_full_input();
        } else if socket.is_input_full() && socket.receive_state == ReceiveState::Armed {
            socket.receive_state = ReceiveState::Cancelling;
            let receive_user_data = (index as u64) << TAG_BIT_COUNT | RECEIVE_TAG;
            let operation = opcode::AsyncCancel::new(receive_user_data).build();
            self.queue_operation(operation, index, CANCEL_TAG);
        }
    }

    pub fn remove_if_finished(sockets: &mut Slab<Socket>, index: usize) {
        let socket = &sockets[index];
        if socket.is_closed && socket.receive_state == ReceiveState::Idle && !socket.is_sending() {
            sockets.remove(index);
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

    /// Returns whether no operation is in flight any more.
    pub fn cancel_operations(&self) -> bool {
        let result = self.ring.submitter().register_sync_cancel(None, CancelBuilder::any());
        result.err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound)
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        if self.cancel_operations() {
            // SAFETY: no operation is in flight, and the buffers are not used again.
            drop(unsafe { Box::from_raw(self.buffers) });
        }
    }
}
