//! A manifest with an embedded batch, or a cluster record. The target `tree` uses the sorted runs.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use tierkv_format::{ClusterRecord, Compression, LogEntry, Manifest, NamedProcess, decode_segment};
use tierkv_fuzz::{build_segment, create_records, fix_envelope_length, write_seeds};

fuzz_target!(init: write_seeds("manifest", create_seeds()), |input: &[u8]| {
    let object = fix_envelope_length(input);
    if let Ok(record) = ClusterRecord::from_bytes(&object) {
        assert!(record.get_slot_map().get_namespace(16383) < record.namespace_count);
    }
    if let Ok(manifest) = Manifest::from_bytes(&object) {
        assert_eq!(Manifest::from_bytes(&manifest.to_bytes()).as_ref(), Ok(&manifest));
        for log in manifest.logs {
            let _ = decode_segment(&log.segment, log.embedded_copy.unwrap_or_default());
        }
    }
});

fn create_seeds() -> [Bytes; 2] {
    let (bytes, segment) = build_segment(&create_records(4), Compression::None);
    let manifest = Manifest {
        owner: Some(NamedProcess::default()),
        witnesses: vec!["node".into()],
        ledger: Some(Default::default()),
        logs: vec![LogEntry {
            batch: 1,
            segment,
            embedded_copy: Some(bytes),
            ..LogEntry::default()
        }],
        ..Manifest::default()
    };
    let record = ClusterRecord { namespace_count: 4, ..ClusterRecord::default() };
    [manifest.to_bytes(), record.to_bytes()]
}
