//! Namespaces whose newest manifest object is a damaged upload.

use tierkv_admin::RepairOptions;
use tierkv_format::id::get_manifest_key;
use tierkv_format::segment::{SegmentBuilder, SegmentOptions};
use tierkv_format::{SegmentId, SegmentInfo, decode_segment};

use crate::bucket::Bucket;
use crate::failed_reads::read_manifest;
use crate::logs::{ROUND_KEY_COUNT, count_corrupt_keys, create_crashed_bucket};

#[tokio::test(start_paused = true)]
async fn void_object_of_an_idle_namespace_is_reported_and_replaced() {
    let (bucket, values) = Bucket::create_with_data().await;
    let sequence = read_manifest(&bucket).await.sequence;
    let key = get_manifest_key(0, sequence);
    bucket.backend.write_object(&key, "torn");
    let admin = bucket.open_admin().await;
    let report = admin.verify(&[]).await.unwrap();
    assert!(report.findings.iter().map(|finding| &finding.object).eq([&key]), "{report}");

    bucket.repair_with_options(RepairOptions::default()).await;
    assert_eq!(admin.verify(&[]).await.unwrap().findings, []);
    // Rollback guards refuse a lower number, and a higher one would let an older copy pass.
    assert_eq!(read_manifest(&bucket).await.sequence, sequence);
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
}

#[tokio::test(start_paused = true)]
async fn void_object_before_a_log_that_cannot_be_adopted_counts_as_lost() {
    let (bucket, values, head, log) = create_crashed_bucket(1).await;
    // Logs of release 0.1.0 have no metadata.
    let (id, bytes) = (SegmentId::parse_object_key(&log).unwrap(), &bucket.take_snapshot()[&log]);
    let decoded = decode_segment(&SegmentInfo::from_footer(id, bytes).unwrap(), bytes.clone());
    let mut builder = SegmentBuilder::new(id, SegmentOptions::LOG);
    decoded.unwrap().records.iter().for_each(|record| builder.add(record.view()));
    bucket.backend.write_object(&log, builder.finish().0);
    bucket.backend.write_object(&head, "torn");

    bucket.repair_with_options(RepairOptions::default()).await;
    bucket.repair(false).await;
    assert_eq!(count_corrupt_keys(&bucket, &values).await, ROUND_KEY_COUNT);
}
