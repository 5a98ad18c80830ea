//! Loads the new segments of each tree that a replica receives. The replica reads its former tree, whose
//! files stay, until that is done.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_tree::{Tree, WarmUpOutcome, WarmUpRole};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::engine::Engine;
use crate::error::EngineError;
use crate::replica::Replica;

const REPLICA_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A segment without a report by then is loaded by the heat summaries.
const HEAT_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A purge waits for a load.
const LOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// A load yields to a slow disk, and to the warm-up of an owned namespace.
const YIELD_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct TreeFollower {
    engine: Arc<Engine>,
    namespace: NamespaceId,
    /// A sweep would download the rows of any file that is deleted meanwhile.
    turn: Mutex<()>,
}

impl TreeFollower {
    pub fn new(engine: Arc<Engine>, namespace: NamespaceId) -> Arc<Self> {
        Arc::new(Self { engine, namespace, turn: Mutex::default() })
    }

    pub async fn run(self: Arc<Self>) {
        // That bug needs a replica that lags at an ingest, which prompt loads make too rare to find.
        while !is_bug_planted("ingest_keeps_unadopted_rows") {
            if let Some(replica) = self.engine.get_replica(self.namespace) {
                replica.run_until_closed(self.follow_replica(&replica)).await;
            }
            sleep(REPLICA_CHECK_INTERVAL).await;
        }
    }

    async fn follow_replica(&self, replica: &Replica) {
        // A closed replica keeps its next tree until its task ends, and no step here would suspend.
        while !replica.is_closed() {
            replica.wait_for_next_tree().await;
            if let Err(error) = self.adopt_next_tree(replica).await {
                tracing::debug!(namespace = self.namespace, %error, "cannot warm a replica's next tree");
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn adopt_next_tree(&self, replica: &Replica) -> Result<(), EngineError> {
        let (_turn, _pin) = (self.turn.lock().await, replica.pin_loads());
        let Some(version) = replica.get_next_tree() else { return Ok(()) };
        let load = async {
            self.retain_used_segments(replica).await?;
            let report_deadline = Instant::now() + HEAT_REPORT_TIMEOUT;
            while version.tree.load_new_segments(report_deadline).await? {
                sleep(YIELD_DELAY).await;
            }
            Ok::<_, EngineError>(())
        };
        timeout(LOAD_TIMEOUT, load).await.unwrap_or(Ok(()))?;
        replica.adopt_tree(version).await;
        self.retain_used_segments(replica).await.map(drop)
    }

    /// Runs a warm-up step on the tree that `replica` reads.
    pub async fn run_step(&self, replica: &Replica) -> Result<WarmUpOutcome, EngineError> {
        let step = async {
            let (_turn, _pin) = (self.turn.lock().await, replica.pin_loads());
            match self.retain_used_segments(replica).await? {
                Some(tree) => Ok(tree.run_warm_up_step(WarmUpRole::Standby).await?),
                None => Ok(WarmUpOutcome::Deferred),
            }
        };
        replica.run_until_closed(step).await.unwrap_or(Ok(WarmUpOutcome::Deferred))
    }

    /// Lets the caches hold exactly the segments of the two trees of `replica`, and returns the one that
    /// it reads. The caller holds a pin, so that no purge ends before this has admitted them.
    async fn retain_used_segments(
        &self,
        replica: &Replica,
    ) -> Result<Option<Arc<Tree>>, EngineError> {
        let (next_version, Some(tree)) = (replica.get_next_tree(), replica.get_tree()) else {
            return Ok(None);
        };
        tree.mark_as_replica();
        let mut live = tree.list_objects().await?;
        if let Some(version) = next_version {
            live.extend(version.tree.list_objects().await?);
        }
        if replica.is_closed() || self.engine.get_namespace(self.namespace).is_some() {
            return Ok(None);
        }
        self.engine.retain_segments(self.namespace, &live).await?;
        Ok(Some(tree))
    }
}
