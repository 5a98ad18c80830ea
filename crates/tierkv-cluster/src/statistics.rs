//! The counters of one node.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn increment(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

macro_rules! define_counters {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $name: Counter,)*
        }

        /// Running totals (`_total`) and current values.
        #[derive(Clone, Debug, Default, Serialize)]
        pub struct ClusterStatistics {
            $($(#[$documentation])* pub $name: u64,)*
            pub live_nodes: u64,
            pub failed_nodes: u64,
            pub owned_namespaces: u64,
            pub blocked_namespaces: u64,
            /// Whether this node has given up its namespaces because it is slow.
            pub is_slow: bool,
            /// This field and the following ones are the node's [`SlownessMetrics`](crate::SlownessMetrics).
            pub round_trip_seconds: f32,
            pub packet_loss_ratio: f32,
            pub stall_ratio: f32,
            pub slow_disk_read_seconds: f32,
        }

        impl Counters {
            pub fn load(&self) -> ClusterStatistics {
                ClusterStatistics {
                    $($name: self.$name.0.load(Ordering::Relaxed),)*
                    ..ClusterStatistics::default()
                }
            }
        }
    };
}

define_counters! {
    messages_sent_total,
    messages_received_total,
    /// Datagrams with a wrong version, authentication tag or encoding.
    messages_rejected_total,
    /// Authentic datagrams for another process, or from one that is not registered in this node's store.
    messages_foreign_total,
    /// Datagrams that had been received before.
    messages_replayed_total,
    confirmation_rounds_total,
    /// Rounds that also asked the remaining witnesses.
    confirmation_hedges_total,
    store_confirmations_total,
    confirmation_timeouts_total,
    /// Failures of peers that this node declared.
    failures_declared_total,
    /// Reports of this node's failure that it refuted.
    failures_refuted_total,
    takeovers_total,
    /// Takeovers from an owner that did not answer.
    failovers_total,
    takeover_errors_total,
    handovers_total,
    witness_changes_total,
    rollbacks_refused_total,
}
