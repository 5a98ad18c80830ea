//! The bound on the list of drops.

use std::time::Duration;

use tierkv_engine::{IngestError, Source, read_head};

use crate::harness::{Cluster, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn oldest_drop_is_replaced_only_after_its_erasure_and_raises_the_floor() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(3600);
    let node = cluster.take_over().await;
    let drop_prefix = |job_id: u64| {
        node.namespace.drop_prefix(job_id, format!("v{job_id}:").into(), async { true })
    };
    for job_id in 0..256 {
        drop_prefix(job_id).await.unwrap();
    }
    node.set("v0:later", "value").await;
    drop_prefix(0).await.unwrap();
    assert!(matches!(drop_prefix(256).await, Err(IngestError::DropLimit)));
    assert!(matches!(
        node.namespace.drop_prefix(257, "".into(), async { true }).await,
        Err(IngestError::Invalid(_))
    ));

    sleep_seconds(3600).await;
    drop_prefix(256).await.unwrap();
    let manifest = read_head(node.engine.get_store(), 0).await.unwrap().manifest;
    assert_eq!(manifest.tree.dropped_prefixes.len(), 256);
    assert!(matches!(
        node.namespace.begin_ingest(1, Source::default()).await,
        Err(IngestError::Source(_))
    ));
    assert_eq!(node.get("v0:later").await.as_deref(), Some("value"));
}
