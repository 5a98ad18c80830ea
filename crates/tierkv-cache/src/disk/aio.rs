//! Reads through Linux native AIO, which container runtimes allow where they deny io_uring.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;

use super::driver::{Completion, KernelQueue, MAX_READS_IN_FLIGHT};
use super::submitter::{SubmissionMode, Submitter};

const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;

/// `struct iocb` of `linux/aio_abi.h`, on a little-endian machine.
#[repr(C)]
#[derive(Default)]
struct Request {
    token: u64,
    key: u32,
    read_flags: i32,
    opcode: u16,
    priority: i16,
    file: u32,
    buffer: u64,
    length: u64,
    offset: u64,
    reserved: u64,
    flags: u32,
    event_file: u32,
}

/// `struct io_event`.
#[repr(C)]
#[derive(Clone, Default)]
struct Event {
    token: u64,
    request: u64,
    result: i64,
    second_result: i64,
}

struct Context {
    id: libc::c_ulong,
    /// Never read: each completion is a new edge for epoll, and the 64-bit counter cannot fill.
    event_file: OwnedFd,
    /// The requests that the kernel has refused.
    refusals: Mutex<Vec<Completion>>,
}

pub(super) struct AioQueue {
    context: Arc<Context>,
    requests: Vec<Request>,
    events: Box<[Event]>,
    submitter: Submitter<Vec<Request>>,
}

fn convert_result(result: libc::c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

impl AsRawFd for AioQueue {
    fn as_raw_fd(&self) -> RawFd {
        self.context.event_file.as_raw_fd()
    }
}

impl Context {
    fn submit_requests(&self, mut requests: Vec<Request>) {
        let pointers = Vec::from_iter(requests.iter_mut().map(std::ptr::from_mut));
        let mut index = 0;
        while let rest @ [_, ..] = &pointers[index..] {
            // SAFETY: The pointers are those of `requests`, which the kernel copies during the call.
            let result =
                unsafe { libc::syscall(libc::SYS_io_submit, self.id, rest.len(), rest.as_ptr()) };
            index += convert_result(result).unwrap_or_else(|error| {
                let number = error.raw_os_error().unwrap_or(libc::EIO);
                self.refusals.lock().push((requests[index].token as usize, -i64::from(number)));
                // SAFETY: The call takes no pointer.
                unsafe { libc::eventfd_write(self.event_file.as_raw_fd(), 1) };
                1
            });
        }
    }
}

impl KernelQueue for AioQueue {
    const NAME: &str = "Linux AIO";

    fn open(mode: SubmissionMode) -> io::Result<Self> {
        if cfg!(target_endian = "big") {
            return Err(io::ErrorKind::Unsupported.into());
        }
        // SAFETY: The call takes no pointer, and returns a new descriptor.
        let event_file = unsafe {
            let result = libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK);
            OwnedFd::from_raw_fd(convert_result(result.into())? as RawFd)
        };
        let mut context: libc::c_ulong = 0;
        // SAFETY: The kernel writes only `context`.
        convert_result(unsafe {
            libc::syscall(libc::SYS_io_setup, MAX_READS_IN_FLIGHT, &raw mut context)
        })?;
        let events = vec![Event::default(); MAX_READS_IN_FLIGHT].into();
        let context = Arc::new(Context { id: context, event_file, refusals: Mutex::default() });
        let shared_context = context.clone();
        let submitter = Submitter::start(mode, move |batch| shared_context.submit_requests(batch))?;
        Ok(Self { context, requests: Vec::new(), events, submitter })
    }

    unsafe fn push_read(
        &mut self,
        file: RawFd,
        offset: u64,
        buffer: &mut [MaybeUninit<u8>],
        token: usize,
    ) {
        self.requests.push(Request {
            token: token as u64,
            read_flags: libc::RWF_NOWAIT,
            opcode: IOCB_CMD_PREAD,
            file: file as u32,
            buffer: buffer.as_mut_ptr().expose_provenance() as u64,
            length: buffer.len() as u64,
            offset,
            flags: IOCB_FLAG_RESFD,
            event_file: self.context.event_file.as_raw_fd() as u32,
            ..Request::default()
        });
    }

    fn submit_reads(&mut self) -> io::Result<()> {
        if self.requests.is_empty() {
            return Ok(());
        }
        self.submitter.submit_batch(std::mem::take(&mut self.requests))
    }

    fn reap_completions(&mut self, completions: &mut Vec<Completion>) -> io::Result<()> {
        completions.append(&mut self.context.refusals.lock());
        let (events, timeout) = (&mut self.events, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: The kernel writes at most `events.len()` events.
        let event_count = convert_result(unsafe {
            let (length, output) = (events.len(), events.as_mut_ptr());
            libc::syscall(libc::SYS_io_getevents, self.context.id, 0usize, length, output, &timeout)
        })?;
        let events = events[..event_count].iter();
        completions.extend(events.map(|event| (event.token as usize, event.result)));
        Ok(())
    }
}

impl Drop for Context {
    /// Destroying a context waits for its reads, which a hung disk never completes.
    fn drop(&mut self) {
        let context = self.id;
        // SAFETY: The context is not used again.
        let destroy = move || unsafe { libc::syscall(libc::SYS_io_destroy, context) };
        // Without a thread, the context lasts until the process exits.
        let _ = std::thread::Builder::new().spawn(destroy);
    }
}
