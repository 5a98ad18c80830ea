//! The stored encodings of tierkv. This crate performs no I/O; `docs/reference/formats/` describes each format.

#![forbid(unsafe_code)]

pub mod backup;
pub mod barrier;
pub mod checksum;
pub mod cluster_record;
pub mod collection;
pub mod dropped_prefix;
pub mod edit;
pub mod element;
pub mod ended_data;
pub mod envelope;
pub mod erase_index;
pub mod error;
pub mod features;
pub mod hash;
pub mod heat_summary;
pub mod history;
pub mod id;
pub mod ingest;
pub mod key;
pub mod ledger;
pub mod lost_erasures;
pub mod manifest;
pub mod paged;
pub mod receipt;
pub mod record;
pub mod request;
pub mod restore_entry;
pub mod run_index;
pub mod segment;
pub mod stream;
pub mod string_editor;
pub mod tree_manifest;

pub use barrier::Barrier;
pub use checksum::compute_checksum;
pub use cluster_record::{ClusterRecord, KeyPrefixes, SettingsRevision, StoredSettings};
pub use dropped_prefix::DroppedPrefix;
pub use error::FormatError;
pub use features::{Feature, FeatureSet};
pub use id::{SegmentId, SegmentKind, StreamId};
pub use ingest::IngestInfo;
pub use key::{
    Key, KeyHasher, NamespaceId, OwnedKey, Position, SLOT_COUNT, SlotMap, get_position_slot,
    get_slot,
};
pub use manifest::{LogEntry, Manifest, NamedOwner, NamedProcess, Term};
pub use record::{Expiry, Record, RecordKind, RecordRef, Retention};
pub use request::RequestId;
pub use run_index::{ObjectInfo, RunIndex};
pub use segment::{
    Compression, DecodedSegment, SegmentBuilder, SegmentInfo, SegmentOptions, decode_segment,
};
pub use stream::{Attachment, StreamManifest};
pub use tree_manifest::{DamageInfo, RunInfo, RunPart, TreeManifest};
