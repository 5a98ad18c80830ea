//! Starts reads in arrival order as permits become free.
//!
//! Any caller starts the reads ahead of its own. If each waiting task had to be polled first, a busy
//! event loop would use each permit at most once per iteration, and leave the disk idle.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::disk::{DiskFile, PageRead, poll_thread_reads};

#[derive(Clone, Copy)]
pub(super) struct ReadRequest {
    pub first_page: u64,
    pub page_count: usize,
    pub permit_count: u32,
}

struct QueuedRead {
    /// A cancelled read must not keep a deleted file open.
    file: Weak<dyn DiskFile>,
    request: ReadRequest,
    sender: oneshot::Sender<PageRead>,
}

pub(super) struct ReadDispatcher {
    permits: Arc<Semaphore>,
    queued_reads: Mutex<VecDeque<QueuedRead>>,
    /// Only its holder waits for `permits`, which assigns freed permits to all its waiters.
    waiter_lock: tokio::sync::Mutex<()>,
}

impl ReadDispatcher {
    pub fn new(permit_count: usize) -> Self {
        let (queued_reads, waiter_lock) = Default::default();
        Self { permits: Arc::new(Semaphore::new(permit_count)), queued_reads, waiter_lock }
    }

    /// Starts the read, or else queues it. The caller then keeps `file` until
    /// [`Self::wait_for_start`] has returned.
    #[inline]
    pub fn start_or_queue_read(
        &self,
        file: &Arc<dyn DiskFile>,
        request: ReadRequest,
    ) -> Result<PageRead, oneshot::Receiver<PageRead>> {
        let mut queued_reads = self.queued_reads.lock();
        if queued_reads.is_empty()
            && let Ok(permit) = self.permits.clone().try_acquire_many_owned(request.permit_count)
        {
            drop(queued_reads);
            return Ok(file.start_read(request.first_page, request.page_count, Some(permit)));
        }
        let (sender, receiver) = oneshot::channel();
        queued_reads.push_back(QueuedRead { file: Arc::downgrade(file), request, sender });
        drop(queued_reads);
        poll_thread_reads();
        self.start_queued_reads();
        Err(receiver)
    }

    /// Starts the reads for which permits are free. Returns the `permit_count` of the next one.
    fn start_queued_reads(&self) -> Option<u32> {
        loop {
            let mut queued_reads = self.queued_reads.lock();
            while queued_reads.front()?.sender.is_closed() {
                queued_reads.pop_front();
            }
            let permit_count = queued_reads.front()?.request.permit_count;
            let Ok(permit) = self.permits.clone().try_acquire_many_owned(permit_count) else {
                return Some(permit_count);
            };
            let QueuedRead { file, request, sender } = queued_reads.pop_front()?;
            drop(queued_reads);
            if let Some(file) = file.upgrade() {
                let read = file.start_read(request.first_page, request.page_count, Some(permit));
                let _ = sender.send(read);
            }
        }
    }

    /// Call it in a task of its own: later reads wait while the future is not polled.
    pub async fn wait_for_start(&self, receiver: oneshot::Receiver<PageRead>) -> PageRead {
        let dispatch_reads = async {
            let _guard = self.waiter_lock.lock().await;
            while let Some(permit_count) = self.start_queued_reads() {
                drop(self.permits.acquire_many(permit_count).await);
            }
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            read = receiver => read.expect("the caller keeps the file of a queued read"),
            never = dispatch_reads => match never {},
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::disk::{Disk, MemoryDisk};

    const REQUEST: ReadRequest = ReadRequest { first_page: 0, page_count: 1, permit_count: 1 };

    #[tokio::test(start_paused = true)]
    async fn new_read_starts_the_oldest_queued_read_whose_task_was_not_polled() {
        let file = MemoryDisk::new(1).create_file("file").await.unwrap();
        let dispatcher = ReadDispatcher::new(1);
        let running_read = dispatcher.start_or_queue_read(&file, REQUEST).ok().unwrap();
        let queue_read = || dispatcher.start_or_queue_read(&file, REQUEST).err().unwrap();
        let (cancelled, mut oldest) = (queue_read(), queue_read());
        drop((running_read, cancelled));
        let mut newest = queue_read();
        let _started_read = oldest.try_recv().unwrap();
        assert!(newest.try_recv().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn next_waiter_dispatches_after_the_first_is_cancelled() {
        let file = MemoryDisk::new(1).create_file("file").await.unwrap();
        let dispatcher = ReadDispatcher::new(1);
        let running_read = dispatcher.start_or_queue_read(&file, REQUEST).ok().unwrap();
        let [first_wait, second_wait] = [(); 2].map(|()| {
            let receiver = dispatcher.start_or_queue_read(&file, REQUEST).err().unwrap();
            let mut wait = Box::pin(dispatcher.wait_for_start(receiver));
            assert!((&mut wait).now_or_never().is_none());
            wait
        });
        drop((running_read, first_wait));
        let result = tokio::time::timeout(std::time::Duration::from_secs(1), second_wait).await;
        assert!(result.is_ok());
    }
}
