//! Starts reads in arrival order as permits become free.
//!
//! Any caller starts the reads ahead of its own. If each waiting task had to be polled first, a busy
//! event loop would use each permit at most once per iteration, and leave the disk idle.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tierkv_runtime::{Env, TaskClass};
use tokio::sync::{Semaphore, oneshot};

use crate::disk::{DiskFile, PageRead, poll_thread_reads};

/// A poll submits reads, and a submission costs as much as several reads.
const READS_PER_POLL: usize = 16;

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

#[derive(Default)]
struct Queue {
    reads: VecDeque<QueuedRead>,
    /// Alive while a task waits for the permits of `reads`.
    task_token: Weak<()>,
}

pub(super) struct ReadDispatcher {
    env: Env,
    permits: Arc<Semaphore>,
    queue: Mutex<Queue>,
}

impl ReadDispatcher {
    pub fn new(env: Env, permit_count: usize) -> Arc<Self> {
        let permits = Arc::new(Semaphore::new(permit_count));
        Arc::new(Self { env, permits, queue: Mutex::default() })
    }

    /// Starts the read, or else queues it. The caller then keeps `file` until it has received the read.
    #[inline]
    pub fn start_or_queue_read(
        self: &Arc<Self>,
        file: &Arc<dyn DiskFile>,
        request: ReadRequest,
    ) -> Result<PageRead, oneshot::Receiver<PageRead>> {
        let mut queue = self.queue.lock();
        if queue.reads.is_empty()
            && let Ok(permit) = self.permits.clone().try_acquire_many_owned(request.permit_count)
        {
            drop(queue);
            return Ok(file.start_read(request.first_page, request.page_count, Some(permit)));
        }
        let (sender, receiver) = oneshot::channel();
        queue.reads.push_back(QueuedRead { file: Arc::downgrade(file), request, sender });
        let task_token = (queue.task_token.strong_count() == 0).then(Arc::default);
        task_token.iter().for_each(|token| queue.task_token = Arc::downgrade(token));
        let is_poll_due = queue.reads.len().is_multiple_of(READS_PER_POLL);
        drop(queue);
        if let Some(token) = task_token {
            self.env.spawn_detached(TaskClass::Current, self.clone().dispatch_reads(token));
        }
        if is_poll_due {
            poll_thread_reads();
        }
        self.start_queued_reads();
        Err(receiver)
    }

    /// Starts the reads for which permits are free. Returns the `permit_count` of the next one.
    fn start_queued_reads(&self) -> Option<u32> {
        loop {
            let mut queue = self.queue.lock();
            while queue.reads.front()?.sender.is_closed() {
                queue.reads.pop_front();
            }
            let permit_count = queue.reads.front()?.request.permit_count;
            let Ok(permit) = self.permits.clone().try_acquire_many_owned(permit_count) else {
                return Some(permit_count);
            };
            let QueuedRead { file, request, sender } = queue.reads.pop_front()?;
            drop(queue);
            if let Some(file) = file.upgrade() {
                let read = file.start_read(request.first_page, request.page_count, Some(permit));
                let _ = sender.send(read);
            }
        }
    }

    /// Starts reads until the queue is empty.
    async fn dispatch_reads(self: Arc<Self>, task_token: Arc<()>) {
        loop {
            while let Some(permit_count) = self.start_queued_reads() {
                drop(self.permits.acquire_many(permit_count).await);
            }
            let queue = self.queue.lock();
            if queue.reads.is_empty() {
                // Under the lock, so that the next queued read starts another task.
                return drop(task_token);
            }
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
        let dispatcher = ReadDispatcher::new(Env::for_current_runtime(), 1);
        let running_read = dispatcher.start_or_queue_read(&file, REQUEST).ok().unwrap();
        let queue_read = || dispatcher.start_or_queue_read(&file, REQUEST).err().unwrap();
        let (cancelled, mut oldest) = (queue_read(), queue_read());
        drop((running_read, cancelled));
        let mut newest = queue_read();
        let _started_read = oldest.try_recv().unwrap();
        assert!(newest.try_recv().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn queued_read_starts_after_an_earlier_one_is_cancelled() {
        let file = MemoryDisk::new(1).create_file("file").await.unwrap();
        let dispatcher = ReadDispatcher::new(Env::for_current_runtime(), 1);
        let running_read = dispatcher.start_or_queue_read(&file, REQUEST).ok().unwrap();
        let [first_wait, second_wait] = [(); 2].map(|()| {
            let mut wait = dispatcher.start_or_queue_read(&file, REQUEST).err().unwrap();
            assert!((&mut wait).now_or_never().is_none());
            wait
        });
        drop((running_read, first_wait));
        let result = tokio::time::timeout(std::time::Duration::from_secs(1), second_wait).await;
        assert!(matches!(result, Ok(Ok(_))));
    }
}
