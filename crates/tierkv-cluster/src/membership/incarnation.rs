//! The period between two failures of one process, as its client connections see it.
//!
//! While a node is declared failed, its clients time out and repeat their writes on other nodes. The
//! first attempts remain in socket buffers and retransmission queues. So the node ends every earlier
//! connection before it can own a namespace again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

#[derive(Default)]
pub struct Incarnation {
    /// `None` for the first incarnation of the process.
    start_time: Option<Instant>,
    end_signal: CancellationToken,
    /// Mirrors `end_signal`, whose state is behind a lock that all threads would share.
    has_ended: AtomicBool,
}

impl Incarnation {
    /// Returns when the previous incarnation ended. Connections from before then belong to that one,
    /// even if they were still in the accept queue.
    pub fn get_start_time(&self) -> Option<Instant> {
        self.start_time
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::SeqCst)
    }

    pub fn wait_for_end(&self) -> WaitForCancellationFutureOwned {
        self.end_signal.clone().cancelled_owned()
    }
}

#[derive(Default)]
pub(crate) struct CurrentIncarnation(Mutex<Arc<Incarnation>>);

impl CurrentIncarnation {
    pub fn get_incarnation(&self) -> Arc<Incarnation> {
        self.0.lock().clone()
    }

    /// Call it before the node's record stops saying that it has failed.
    pub fn start_next_incarnation(&self) {
        let next = Incarnation { start_time: Some(Instant::now()), ..Incarnation::default() };
        let previous = std::mem::replace(&mut *self.0.lock(), Arc::new(next));
        previous.has_ended.store(true, Ordering::SeqCst);
        previous.end_signal.cancel();
    }
}
