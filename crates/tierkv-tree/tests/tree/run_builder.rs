//! Runs that are built without an owner.

use tierkv_format::{Record, RunInfo, TreeManifest};
use tierkv_tree::{BuildError, RunBuilder, RunRange, Tree};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn ranges_form_one_run_and_refuse_misplaced_records() {
    let mut harness = Harness::new(1, create_small_config());
    let mut records = create_strings(0..1000, "value");
    records.sort_by_key(Record::get_position);
    let mut run = RunInfo::default();
    for (own_records, foreign_record) in
        [(&records[..400], &records[400]), (&records[400..], &records[399])]
    {
        let last = &own_records[own_records.len() - 1];
        let positions = own_records[0].get_position()..=last.get_position();
        let range = RunRange { namespace: NAMESPACE, positions, run_bytes: 30_000, older_bytes: 0 };
        let mut builder =
            RunBuilder::new(harness.context.clone(), harness.allocator.clone(), range);
        for record in own_records {
            builder.add_record(record.view()).await.unwrap();
        }
        assert_eq!(
            builder.add_record(last.view()).await,
            Err(BuildError::OutOfOrder(last.get_position()))
        );
        let result = builder.add_record(foreign_record.view()).await;
        assert_eq!(result, Err(BuildError::OutOfRange(foreign_record.get_position())));
        run.parts.extend(builder.finish().await.unwrap());
    }
    let manifest = TreeManifest { runs: vec![run], ..TreeManifest::default() };
    harness.tree = Tree::open(harness.context.clone(), NAMESPACE, manifest);
    harness.assert_records(&records).await;
    assert_eq!(harness.scan_all(1000).await.unwrap(), records);
    assert_eq!(harness.list_stored_objects(), harness.tree.list_objects().await.unwrap());
}
