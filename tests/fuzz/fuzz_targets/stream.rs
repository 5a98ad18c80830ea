//! A stream manifest with its embedded log and directories, or a whole stream log.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use tierkv_format::stream::{
    Directory, DirectoryEntry, StreamEntry, StreamLogFooter, StreamLogInfo,
};
use tierkv_format::{Compression, LogEntry, SegmentId, StreamId, StreamManifest, decode_segment};
use tierkv_fuzz::{build_segment, create_records, fix_envelope_length, write_seeds};

fuzz_target!(init: write_seeds("stream", create_seeds()), |input: &[u8]| {
    check_log(StreamId::new(1).get_log_id(0, 0), &Bytes::copy_from_slice(input));
    if let Ok(manifest) = StreamManifest::from_bytes(&fix_envelope_length(input)) {
        check_manifest(&manifest);
    }
});

fn check_manifest(manifest: &StreamManifest) {
    assert_eq!(StreamManifest::from_bytes(&manifest.to_bytes()).as_ref(), Ok(manifest));
    for entry in &manifest.entries {
        assert_eq!(manifest.find_entry(entry.namespace.try_into().unwrap()), Some(entry));
    }
    for (id, log) in manifest.list_logs() {
        let range = log.get_directory_range();
        assert!(range.start <= range.end && range.end <= log.length);
        if let Some(bytes) = manifest.get_embedded_copy(id) {
            check_log(id, bytes);
        }
    }
    for entry in manifest.directories.iter().flat_map(|directory| &directory.entries) {
        let _ = entry.decode_log(StreamLogInfo::default());
    }
}

fn check_log(id: SegmentId, bytes: &Bytes) {
    let Some(footer) = StreamLogFooter::from_log(id, bytes) else { return };
    StreamLogFooter::from_intact_log(id, bytes);
    for log in footer.directory.entries.iter().flat_map(|entry| entry.extract_log(bytes)) {
        let _ = decode_segment(&log.segment, log.embedded_copy.unwrap());
    }
}

fn create_seeds() -> [Bytes; 2] {
    let stream = StreamId::new(1);
    let (bytes, segment) = build_segment(&create_records(4), Compression::None);
    let encoded_log =
        DirectoryEntry::encode_log(&LogEntry { batch: 1, segment, ..LogEntry::default() });
    let entry = DirectoryEntry { namespace: 1, batch: 1, encoded_log, ..DirectoryEntry::default() };
    let directory = Directory { log: stream.get_log_id(0, 0), entries: vec![entry] };
    let footer = StreamLogFooter { earlier_directories: vec![directory.clone()], directory };
    let directory_offset = bytes.len() as u64;
    let log = Bytes::from([&bytes[..], &footer.to_bytes(directory_offset)].concat());
    assert!(StreamLogFooter::from_intact_log(footer.directory.log, &log).is_some());
    let length = log.len() as u64;
    let manifest = StreamManifest {
        stream,
        namespace_count: 4,
        entries: vec![StreamEntry { namespace: 1, last_batch: 1, ..StreamEntry::default() }],
        logs: vec![StreamLogInfo { length, directory_offset, ..StreamLogInfo::default() }],
        embedded_copy: Some(log.clone()),
        directories: vec![footer.directory],
        ..StreamManifest::default()
    };
    [manifest.to_bytes(), log]
}
