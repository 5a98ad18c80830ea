//! A commit whose manifest and log are both lost. The bucket equals one in which it never happened.

use std::time::Duration;

use tierkv_admin::RepairOptions;
use tierkv_engine::{ErasureState, IngestError, Source, SourceError};
use tierkv_format::id::get_manifest_key;
use tokio::time::sleep;

use crate::bucket::{Bucket, KEY_COUNT};

const ERASURE_DEADLINE: Duration = Duration::from_secs(100);

struct LostCommit {
    bucket: Bucket,
    /// A time before the commit.
    source_ms: u64,
    /// The receipt of the key `lost`, which the commit erased.
    lost_receipt: Vec<u8>,
    /// The receipt of the key `earlier`, which was complete before the commit.
    earlier_receipt: Vec<u8>,
}

async fn lose_last_commit(is_in_stream: bool) -> LostCommit {
    let mut bucket = Bucket::create().await;
    bucket.erasure_deadline = ERASURE_DEADLINE;
    let owner = bucket.start_owner(1 << 20).await;
    let earlier_receipt = owner.erase_key("earlier").await;
    sleep(ERASURE_DEADLINE).await;
    drop(owner);
    bucket.erasure_deadline = 1000 * ERASURE_DEADLINE;
    let owner = match is_in_stream {
        true => bucket.write_to_stream(5, &mut vec![None; KEY_COUNT]).await,
        false => bucket.start_owner(1 << 20).await,
    };
    assert_eq!(owner.check_erasure("earlier", &earlier_receipt).await, ErasureState::Complete);
    owner.submit_write("lost", Some("value".into())).wait().await.unwrap();
    let (source_ms, earlier_logs) =
        (owner.namespace.get_time_ms(), bucket.backend.list_keys("/log/"));
    let lost_receipt = owner.erase_key("lost").await;

    let mut lost_keys = bucket.backend.list_keys("/log/");
    lost_keys.retain(|key| !earlier_logs.contains(key));
    lost_keys.extend(match is_in_stream {
        true => bucket.list_stream_keys("/manifest/"),
        false => vec![get_manifest_key(0, owner.namespace.get_published_sequence() % 2)],
    });
    let mut bucket = Bucket::restore(&bucket.take_snapshot(), 1);
    bucket.erasure_deadline = ERASURE_DEADLINE;
    lost_keys.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    // The clock of the restored bucket starts again, and must pass that of the namespace.
    sleep(2 * ERASURE_DEADLINE).await;
    LostCommit { bucket, source_ms, lost_receipt, earlier_receipt }
}

#[tokio::test(start_paused = true)]
async fn repair_needs_the_loss_accepted_and_then_raises_the_ledger_floor() {
    for is_in_stream in [false, true] {
        let LostCommit { bucket, source_ms, .. } = lose_last_commit(is_in_stream).await;
        let snapshot = bucket.take_snapshot();
        bucket.repair_with_options(RepairOptions::default()).await;
        assert!(bucket.take_snapshot() == snapshot);
        let plan = bucket.repair(false).await;
        assert!(plan.contains("its last writes may be LOST"), "{plan}");

        let owner = bucket.start_owner(1 << 20).await;
        sleep(Duration::from_secs(5)).await;
        let begin_ingest =
            |time_ms| owner.namespace.begin_ingest(1, Source { time_ms, ..Source::default() });
        let result = begin_ingest(source_ms).await;
        assert!(
            matches!(result, Err(IngestError::Source(SourceError::BelowFloor { .. }))),
            "{result:?}"
        );
        begin_ingest(owner.namespace.get_time_ms()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn receipt_of_the_lost_commit_is_void_and_an_earlier_one_needs_another_cycle() {
    for is_in_stream in [false, true] {
        let LostCommit { bucket, lost_receipt, earlier_receipt, .. } =
            lose_last_commit(is_in_stream).await;
        bucket.repair(false).await;
        let owner = bucket.start_owner(1 << 20).await;
        for expected in [ErasureState::Pending, ErasureState::Complete] {
            assert_eq!(owner.check_erasure("earlier", &earlier_receipt).await, expected);
            assert_eq!(owner.check_erasure("lost", &lost_receipt).await, ErasureState::Lost);
            sleep(ERASURE_DEADLINE).await;
        }
    }
}
