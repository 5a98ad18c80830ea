//! What the cluster knows about one node. The same record is its registration in the store.

use std::net::SocketAddr;

use serde::Serialize;
use tierkv_format::{FeatureSet, NamedProcess};

use crate::config::{MAX_ADDRESS_BYTES, validate_name};
use crate::hash::{NodeKey, hash_node_id};
use crate::transport::{Endpoint, MemberRecord, MessageVersion, Peer};

/// The low bits of [`Member::incarnation`] count state changes, and the others refuted failures.
pub(super) const STATE_CHANGE_BITS: u32 = 20;

/// The state that a node, or an operator, has declared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, prost::Enumeration)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// May own namespaces and be a witness.
    Active = 0,
    Draining = 1,
    /// Its wall clock is far from its peers' and the store's.
    ClockSkewed = 2,
    /// It cannot reach the store, and its peers can.
    StoreUnreachable = 3,
    /// It shut down cleanly. Its cache directory may still hold data.
    Stopped = 4,
    /// An operator declared it certainly dead, with its disk.
    Forgotten = 5,
    /// Its network, disk or process is much slower than those of its neighbors.
    Slow = 6,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Member {
    pub key: NodeKey,
    pub node_id: String,
    pub zone: String,
    pub address: String,
    pub peer_address: SocketAddr,
    pub process_id: u64,
    pub disk_id: u64,
    /// The time of the ID's first registration, which orders the joins for placement.
    pub joined_ms: u64,
    /// Increases when the registration gets another process or state.
    pub generation: u64,
    /// Increases when the process changes its state or refutes its failure. 0 in the store.
    pub incarnation: u64,
    pub state: NodeState,
    /// Other nodes could not reach this incarnation.
    pub is_failed: bool,
    /// The [`cache_location`](crate::ClusterConfig::cache_location) of the last usable directory.
    pub cache_location: u64,
    /// An earlier process used, or may have used, another cache directory, or a restore has lost the
    /// registration of one. Only `node forget` clears this.
    pub has_abandoned_cache: bool,
    pub supported_features: FeatureSet,
    /// The latest version for which the process had the key at its start.
    pub message_version: MessageVersion,
    /// See [`ClusterConfig::entry_only`](crate::ClusterConfig::entry_only).
    pub is_entry_only: bool,
}

impl Member {
    /// Of two records of one node, the one with the higher version wins.
    pub fn get_version(&self) -> [u64; 4] {
        [self.generation, self.process_id, self.incarnation, self.is_failed.into()]
    }

    /// Returns whether the registered process has certainly ended.
    pub fn is_terminated(&self) -> bool {
        matches!(self.state, NodeState::Stopped | NodeState::Forgotten)
    }

    pub fn is_live(&self) -> bool {
        !self.is_failed && !self.is_terminated()
    }

    pub fn is_eligible(&self) -> bool {
        !self.is_failed && self.state == NodeState::Active && !self.is_entry_only
    }

    /// Returns whether the node answers heartbeats, but a health check has moved its namespaces.
    pub fn is_ejected(&self) -> bool {
        let is_degraded = matches!(self.state, NodeState::StoreUnreachable | NodeState::Slow);
        is_degraded && !self.is_failed && !self.is_entry_only
    }

    /// Returns the record that declares this member failed. It also overrides the state changes that the
    /// member makes before it learns of the failure, so that it cannot become live unaware.
    pub fn create_failure_report(&self) -> Self {
        const STATE_CHANGE_MASK: u64 = (1 << STATE_CHANGE_BITS) - 1;
        Self { incarnation: self.incarnation | STATE_CHANGE_MASK, is_failed: true, ..self.clone() }
    }

    pub fn to_named_process(&self) -> NamedProcess {
        NamedProcess {
            node_id: self.node_id.clone(),
            process_id: self.process_id,
            disk_id: self.disk_id,
        }
    }

    pub fn to_record(&self) -> MemberRecord {
        MemberRecord {
            node_id: self.node_id.clone(),
            zone: self.zone.clone(),
            address: self.address.clone(),
            peer_address: self.peer_address.to_string(),
            process_id: self.process_id,
            disk_id: self.disk_id,
            joined_ms: self.joined_ms,
            generation: self.generation,
            incarnation: self.incarnation,
            state: self.state.into(),
            is_failed: self.is_failed,
            cache_location: self.cache_location,
            has_abandoned_cache: self.has_abandoned_cache,
            supported_feature_bits: self.supported_features.to_bits(),
            message_version: self.message_version.into(),
            is_entry_only: self.is_entry_only,
            details: None,
            lost_cache_location: 0,
        }
    }

    /// Returns `None` if a field of `record` is invalid.
    pub fn from_record(record: MemberRecord) -> Option<Self> {
        validate_name("node_id", &record.node_id).ok()?;
        let is_valid = (record.zone.is_empty() || validate_name("zone", &record.zone).is_ok())
            && record.address.len() <= MAX_ADDRESS_BYTES
            && record.address.bytes().all(|byte| byte.is_ascii_graphic());
        is_valid.then_some(Self {
            key: hash_node_id(&record.node_id),
            peer_address: record.peer_address.parse().ok()?,
            state: record.state.try_into().ok()?,
            // A registration of release 0.1.0 has version 0 or 1, and must stay readable.
            message_version: record
                .message_version
                .max(MessageVersion::SharedSecret.into())
                .try_into()
                .ok()?,
            node_id: record.node_id,
            zone: record.zone,
            address: record.address,
            process_id: record.process_id,
            disk_id: record.disk_id,
            joined_ms: record.joined_ms,
            generation: record.generation,
            incarnation: record.incarnation,
            is_failed: record.is_failed,
            is_entry_only: record.is_entry_only,
            cache_location: record.cache_location,
            has_abandoned_cache: record.has_abandoned_cache,
            supported_features: FeatureSet::from_bits(record.supported_feature_bits),
        })
    }
}

impl Peer for Member {
    fn to_endpoint(&self) -> Endpoint {
        Endpoint {
            key: self.key,
            process_id: self.process_id,
            address: self.peer_address,
            version: self.message_version,
        }
    }
}

#[cfg(test)]
impl Member {
    /// Returns an active member that joined as number `index`.
    pub fn for_test(index: usize, zone: &str) -> Self {
        let node_id = format!("node{index}");
        Self {
            key: hash_node_id(&node_id),
            node_id,
            zone: zone.into(),
            address: "127.0.0.1:7000".into(),
            peer_address: ([127, 0, 0, 1], 8000).into(),
            process_id: 1,
            disk_id: 1,
            joined_ms: index as u64,
            generation: 1,
            incarnation: 0,
            state: NodeState::Active,
            is_failed: false,
            is_entry_only: false,
            cache_location: 0,
            has_abandoned_cache: false,
            supported_features: FeatureSet::SUPPORTED,
            message_version: MessageVersion::PeerSecret,
        }
    }
}
