//! FLUSHALL and expiry beside waiting writes, imports and ingests.

use std::time::Duration;

use tierkv_engine::{
    CommitProgress, IngestBuilder, IngestError, IngestState, IngestTarget, Source, WriteError,
};
use tierkv_format::{Expiry, Record, RecordKind};
use tierkv_store::{Fault, FaultRule, Method};

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};

/// Ingests one row, and runs `concurrent_step` while the ingest is open.
async fn ingest_string(
    cluster: &Cluster,
    node: &Node,
    key: &str,
    value: &str,
    concurrent_step: impl Future,
) {
    let source = Source { ignores_flushall: true, ..Source::default() };
    let Ok(IngestState::Open { ingest_id, .. }) = node.namespace.begin_ingest(1, source).await
    else {
        panic!("the ingest did not open");
    };
    concurrent_step.await;
    let target = IngestTarget { namespace: 0, job_id: 1, ingest_id };
    let (context, ledger_key) = (node.engine.get_tree_context(), node.engine.get_ledger_key());
    let mut builder =
        IngestBuilder::open(context.clone(), &cluster.record, ledger_key, target, 0).await.unwrap();
    let record =
        Record::new(node.hash_key(key), RecordKind::String, Expiry::NEVER, value.as_bytes());
    builder.add_record(record.view()).await.unwrap();
    let (request, _) = builder.finish().await.unwrap();
    let progress = node.namespace.commit_ingest(request, Duration::from_secs(60)).await;
    assert_eq!(progress.unwrap(), CommitProgress::Committed);
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_ingested_after_a_clear_stay_readable() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    get_reply(node.namespace.clear()).await.unwrap();
    ingest_string(&cluster, &node, "key", "ingested", async {}).await;
    for _ in 0..2 {
        assert_eq!(node.get("key").await.as_deref(), Some("ingested"));
    }
    node.client.set_client_faults([Fault::Unavailable.into()]);
    assert_eq!(node.get("key").await.as_deref(), Some("ingested"));
    node.client.clear_faults();
    assert_eq!(get_reply(node.submit_append("key", "!", None)).await.unwrap(), "ingested!");
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_for_its_row_does_not_apply_after_a_later_clear() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    node.set("key", "old").await;
    node.namespace.flush_memtable().await.unwrap();
    node.evict_rows();
    let append = node.submit_append("key", "new", None);
    assert!(append.is_loading());
    get_reply(node.namespace.clear()).await.unwrap();
    let result = get_reply(append).await;
    assert_eq!(node.get("key").await, None);
    assert!(matches!(result, Err(WriteError::Read(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn imports_and_ingests_do_not_report_a_clear_that_never_commits() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    node.set("key", "old").await;
    node.client.set_client_faults([Fault::Unavailable.into()]);
    drop(node.namespace.clear());
    let mut request = node.create_request("row", |transaction, key| {
        format!("{:?}", transaction.filter_row(key, Source::default(), std::iter::empty()))
    });
    request.read_keys.clear();
    let key = node.hash_key("row");
    node.namespace.declare_imported_row(&mut request, key, Source::default(), std::iter::empty());
    let (import_result, ingest_result, ()) = tokio::join!(
        get_reply(node.namespace.submit(request)),
        node.namespace.begin_ingest(1, Source::default()),
        async {
            sleep_seconds(1).await;
            node.namespace.fence();
        }
    );
    assert_eq!(cluster.take_over().await.get("key").await.as_deref(), Some("old"));
    let results = (import_result, ingest_result);
    assert!(
        matches!(results, (Err(WriteError::NotOwner), Err(IngestError::Engine(_)))),
        "{results:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn write_that_only_finds_its_key_expired_does_not_hide_an_ingested_row() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    let expiry_ms = node.namespace.get_time_ms() + 10_000;
    get_reply(node.submit_write("key", Some("old"), Some(expiry_ms))).await.unwrap();
    let run_write = async {
        sleep_seconds(11).await;
        let request = node.create_request("key", |transaction, _| {
            transaction.time.record_write_command();
            String::new()
        });
        assert!(node.namespace.get_published_clock_ms() <= expiry_ms);
        get_reply(node.namespace.submit(request)).await.unwrap();
        sleep_seconds(1).await;
        assert!(node.namespace.get_published_clock_ms() > expiry_ms);
    };
    ingest_string(&cluster, &node, "key", "ingested", run_write).await;
    assert_eq!(node.get("key").await.as_deref(), Some("ingested"));
}

/// Known issue: journal/bugs/outage-during-ingest-commit.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the row left RAM before the ingest was published")]
async fn known_bug_row_stays_cached_while_the_swap_of_an_ingest_fails() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    node.set("key", "old").await;
    let refuse_swaps = async {
        let rule = FaultRule::new(Fault::Unavailable).with_method(Method::Put);
        node.client.set_client_faults([rule.with_key("/manifest/")]);
    };
    let ingest = ingest_string(&cluster, &node, "key", "ingested", refuse_swaps);
    assert!(tokio::time::timeout(Duration::from_secs(10), ingest).await.is_err());
    node.client.set_client_faults([Fault::Unavailable.into()]);
    assert!(
        node.start_get("key").await.is_ok(),
        "the row left RAM before the ingest was published"
    );
}
