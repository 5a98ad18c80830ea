//! The counters of one node.

use tierkv_runtime::define_statistics;

define_statistics! {
    pub struct ClusterStatistics {
        /// Nodes that this node considers running, including itself.
        live_nodes: u64 => Gauge,
        /// Nodes that were declared failed, and have neither returned nor been forgotten.
        failed_nodes: u64 => Gauge,
        /// Namespaces that this node serves.
        owned_namespaces: u64 => Gauge,
        /// Namespaces that this node should serve, and cannot take over.
        blocked_namespaces: u64 => Gauge,
        /// Namespaces that neither this node nor, as far as it knows, another live one serves.
        unserved_namespaces: u64 => Gauge,
        /// Whether this node knows live peers, and none of them answers.
        is_isolated: bool => Gauge,
        /// Whether this node has given up its namespaces because it is slow.
        is_slow: bool => Gauge,
        /// The median round trip to the nearest neighbor.
        round_trip_seconds: f32 => Gauge,
        /// The share of recent pings to neighbors that were lost.
        packet_loss_ratio: f32 => Gauge,
        /// The share of the last seconds in which the process was stopped or throttled.
        stall_ratio: f32 => Gauge,
        /// The latency of cache reads while the disk counts as slow, and otherwise 0.
        slow_disk_read_seconds: f32 => Gauge,
        /// For how long a flush or a log has failed to upload while the store answered other uploads.
        /// At least 4 for 30 s after a store request has timed out.
        upload_stall_seconds: f32 => Gauge,
        /// Whether this node is slow because it got no client traffic while its neighbors did.
        is_unreachable_for_clients: bool => Gauge,
        /// Whether most other nodes cannot forward commands to this one.
        is_unreachable_for_peers: bool => Gauge,
    }

    pub(crate) struct Counters {
        /// Datagrams sent to other nodes.
        messages_sent_total,
        /// Datagrams received from other nodes.
        messages_received_total,
        /// Datagrams with a wrong version, authentication tag or encoding.
        messages_rejected_total,
        /// Authentic datagrams for another process, or from one that is not registered in this node's store.
        messages_foreign_total,
        /// Datagrams that had been received before.
        messages_replayed_total,
        /// Pings that were answered only after a retransmission.
        ping_retransmissions_total,
        /// Rounds in which witnesses were asked to confirm ownership.
        confirmation_rounds_total,
        /// Rounds that also asked the remaining witnesses.
        confirmation_hedges_total,
        /// Confirmations of ownership that read the object store.
        store_confirmations_total,
        /// Rounds that neither the witnesses nor the store confirmed in time.
        confirmation_timeouts_total,
        /// Failures of peers that this node declared.
        failures_declared_total,
        /// Reports of this node's failure that it refuted.
        failures_refuted_total,
        /// Namespaces that this node began to serve.
        takeovers_total,
        /// Takeovers from an owner that did not answer.
        failovers_total,
        /// Takeover attempts that failed.
        takeover_errors_total,
        /// Namespaces that this node gave up in a planned move.
        handovers_total,
        /// Replacements of the witnesses of an owned namespace.
        witness_changes_total,
        /// Manifests that were refused because a later one had been published.
        rollbacks_refused_total,
/// Bytes sent on feed connections, mostly batches for standbys.
feed_sent_bytes_total,
    }
}
