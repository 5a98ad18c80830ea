//! The two manifest objects of a namespace: creating them, reading the head, and swapping.

mod cluster_record;
mod head;
mod init;
mod swap;

pub use cluster_record::{read_cluster_record, update_cluster_record};
pub use head::{Head, ManifestObject, read_head, read_manifest_object};
pub use init::initialize_cluster;
pub(crate) use swap::swap_manifest;
