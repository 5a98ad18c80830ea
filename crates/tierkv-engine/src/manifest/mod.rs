//! The two manifest objects of a namespace or stream: creating them, reading the head, and swapping.

mod cluster_record;
mod damaged_pair;
mod head;
mod init;
mod paired;
mod swap;

pub use cluster_record::{
    read_cluster_record, read_required_cluster_record, update_cluster_record,
};
pub(crate) use damaged_pair::LostParentCheck;
pub(crate) use head::CHANGING_PAIR_STEP;
pub use head::{Head, ManifestObject, read_head, read_manifest_object, read_pair_head};
pub(crate) use init::create_enveloped;
pub use init::initialize_cluster;
pub use paired::PairedManifest;
pub(crate) use swap::{swap_manifest, swap_manifest_in, swap_pair, swap_pair_in};
