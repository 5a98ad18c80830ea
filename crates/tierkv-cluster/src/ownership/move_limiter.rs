//! Bounds the number of planned moves in progress.

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct MoveLimiter(watch::Sender<usize>);

pub(crate) struct MovePermit(watch::Sender<usize>);

impl Drop for MovePermit {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl MoveLimiter {
    pub async fn acquire(&self, limit: usize) -> MovePermit {
        let try_increment = |count: &mut usize| {
            let has_capacity = *count < limit;
            *count += usize::from(has_capacity);
            has_capacity
        };
        let mut changes = self.0.subscribe();
        while !self.0.send_if_modified(try_increment) {
            changes.changed().await.expect("the limiter holds the sender");
        }
        MovePermit(self.0.clone())
    }
}
