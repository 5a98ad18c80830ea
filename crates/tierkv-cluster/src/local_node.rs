//! The identity, settings and dependencies of this process, which every part reads and none changes.

use std::ops::Range;
use std::sync::Arc;

use tierkv_engine::Engine;
use tierkv_format::{NamespaceId, SlotMap};
use tierkv_runtime::Env;
use tierkv_store::{ClockSample, Store};
use tokio::time::Instant;

use crate::client_activity::ClientActivity;
use crate::config::ClusterConfig;
use crate::hash::{NodeKey, hash_node_id};
use crate::statistics::Counters;

pub(crate) struct LocalNode {
    pub env: Env,
    pub config: ClusterConfig,
    pub store: Store,
    pub engine: Arc<Engine>,
    pub slot_map: SlotMap,
    pub key: NodeKey,
    pub process_id: u64,
    pub disk_id: u64,
    /// When the registration was complete, and so when any earlier process was superseded.
    pub start_time: Instant,
    /// The earlier of the wall clock and the store's date at `start_time`, or 0 without a date.
    pub start_ms: u64,
    pub counters: Arc<Counters>,
    pub client_activity: ClientActivity,
}

impl LocalNode {
    pub fn new(engine: Arc<Engine>, config: ClusterConfig, process_id: u64, disk_id: u64) -> Self {
        let get_store_ms = |sample: ClockSample| *sample.get_range_ms(Instant::now()).end();
        let store_ms = engine.get_store().get_clock_sample().map_or(0, get_store_ms);
        Self {
            env: engine.get_env().clone(),
            store: engine.get_store().clone(),
            slot_map: engine.get_cluster_record().get_slot_map(),
            client_activity: ClientActivity::new(engine.get_cluster_record().namespace_count),
            start_ms: engine.get_env().get_unix_ms().min(store_ms),
            engine,
            key: hash_node_id(&config.node_id),
            config,
            process_id,
            disk_id,
            start_time: Instant::now(),
            counters: Arc::default(),
        }
    }

    pub fn list_namespaces(&self) -> Range<NamespaceId> {
        0..self.slot_map.get_namespace_count()
    }

    /// Checks a namespace number from a message.
    pub fn parse_namespace(&self, number: u32) -> Option<NamespaceId> {
        number.try_into().ok().filter(|namespace| self.list_namespaces().contains(namespace))
    }

    /// Returns up to `count` distinct items, chosen at random.
    pub fn sample<T>(&self, mut items: Vec<T>, count: usize) -> Vec<T> {
        let count = count.min(items.len());
        let draw_item = |_| items.swap_remove(self.env.next_u64() as usize % items.len());
        (0..count).map(draw_item).collect()
    }
}
