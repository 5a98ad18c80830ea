//! A task handle that cancels its task on drop.

use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::sync::oneshot;

/// The result of a spawned task. Dropping the handle cancels the task at its next await point.
#[must_use = "dropping a Task cancels it"]
pub struct Task<T>(Option<oneshot::Receiver<T>>);

impl<T> Task<T> {
    /// Returns the handle, and the future that an executor must run.
    pub(crate) fn wrap(future: impl Future<Output = T>) -> (Self, impl Future<Output = ()>) {
        let (mut sender, receiver) = oneshot::channel();
        let future = Box::pin(future);
        let driver = async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                output = future => drop(sender.send(output)),
            }
        };
        (Self(Some(receiver)), driver)
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    /// Stays pending if the executor dropped the task, which happens only when the node stops.
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Some(receiver) = &mut self.0 else { return Poll::Pending };
        let result = std::task::ready!(Pin::new(receiver).poll(context));
        self.0 = None;
        result.map_or(Poll::Pending, Poll::Ready)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Env, TaskClass};

    #[tokio::test]
    async fn task_returns_its_output_and_is_cancelled_on_drop() {
        let env = Env::for_test(1);
        assert_eq!(env.spawn(TaskClass::Control, async { 7 }).await, 7);

        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        drop(env.spawn(TaskClass::Control, async move {
            let _sender = sender;
            std::future::pending::<()>().await;
        }));
        assert!(receiver.await.is_err());
    }
}
