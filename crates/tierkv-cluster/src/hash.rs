//! The hashes on which all nodes must agree.

/// The hash of a node ID, which stands for it in messages and in placement.
pub(crate) type NodeKey = u64;

pub(crate) fn hash_node_id(node_id: &str) -> NodeKey {
    xxhash_rust::xxh3::xxh3_64(node_id.as_bytes())
}

/// Combines two values into a well-mixed hash. Placement depends on it, so it must never change.
pub(crate) fn mix_hashes(left: u64, right: u64) -> u64 {
    let mut hash = left ^ right.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ (hash >> 31)
}
