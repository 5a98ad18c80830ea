//! Ends a connection's turn until its thread has polled the sockets and timers.
//!
//! A plain `yield_now` also ends when another task wakes the connection, as a confirmation round does.
//! The two then alternate, and tokio polls the sockets only after 61 polls of tasks.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

#[derive(Default)]
pub(super) struct TurnEnd {
    has_polled_sockets: AtomicBool,
    connection: AtomicWaker,
}

impl Wake for TurnEnd {
    fn wake(self: Arc<Self>) {
        self.has_polled_sockets.store(true, Ordering::Release);
        self.connection.wake();
    }
}

impl TurnEnd {
    pub async fn wait_for_next_turn(self: &Arc<Self>) {
        let waker = Waker::from(self.clone());
        let _ = pin!(tokio::task::yield_now()).poll(&mut Context::from_waker(&waker));
        poll_fn(|context| {
            self.connection.register(context.waker());
            match self.has_polled_sockets.swap(false, Ordering::Acquire) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })
        .await;
    }
}
