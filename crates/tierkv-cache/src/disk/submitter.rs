//! The thread that passes one event loop's reads to the kernel.
//!
//! Even an asynchronous read blocks its submitter while the device has no free request, or while the file
//! system reads the file's extents. On the event loop, that would also stop RAM hits and commits for the
//! length of a stall. See `journal/disk-stalls.md`.

use std::io;
use std::sync::mpsc::{Sender, channel};

use tierkv_runtime::{ThreadClass, set_thread_class};

/// The driver bounds the queued batches by its reads in flight. The thread ends after this is dropped.
pub(super) struct Submitter<B>(Sender<B>);

impl<B: Send + 'static> Submitter<B> {
    pub fn start(submit_batch: impl FnMut(B) + Send + 'static) -> io::Result<Self> {
        let (sender, batches) = channel();
        std::thread::Builder::new().name("tierkv-submit".into()).spawn(move || {
            set_thread_class(ThreadClass::ReadSubmitter);
            batches.into_iter().for_each(submit_batch);
        })?;
        Ok(Self(sender))
    }

    pub fn queue_batch(&self, batch: B) -> io::Result<()> {
        self.0.send(batch).map_err(|_| io::Error::other("the submission thread has ended"))
    }
}
