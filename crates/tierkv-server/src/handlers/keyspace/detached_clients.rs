//! Clients that hold a slot map but no connection, whose age would show that the map is stale.
//!
//! A new cluster client of redis-py 8 loads the map, sends `COMMAND` to one of its nodes, and
//! disconnects until its first use. A failover can also close a redis-py client's connections. Only
//! its host identifies it then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tierkv_cluster::{SlotMapVersion, Topology};
use tokio::time::Instant;

/// Other redis-py clients on the host get duplicates for this long, because they look the same.
const RETENTION: Duration = Duration::from_secs(3600);
const MAX_MAP_COUNT: usize = 128;
const MAX_HOST_COUNT: usize = 1024;

struct LoadedMap {
    /// The first version with these owners.
    version: SlotMapVersion,
    /// When a client on each host last loaded it.
    hosts: BTreeMap<String, Instant>,
}

/// By the IDs of the map's owners.
#[derive(Default)]
pub(crate) struct DetachedClients(BTreeMap<BTreeSet<String>, LoadedMap>);

fn list_owners(topology: &Topology) -> BTreeSet<String> {
    topology.ranges.iter().map(|range| topology.nodes[range.node_index].node_id.clone()).collect()
}

fn get_host(peer_address: &str) -> &str {
    peer_address.rsplit_once(':').map_or(peer_address, |(host, _)| host)
}

impl DetachedClients {
    fn remove_expired(&mut self) {
        self.0.retain(|_, map| {
            map.hosts.retain(|_, load_time| load_time.elapsed() < RETENTION);
            !map.hosts.is_empty()
        });
    }

    pub fn record_client(
        &mut self,
        peer_address: &str,
        topology: &Topology,
        version: SlotMapVersion,
    ) {
        let owners = list_owners(topology);
        let has_room = |clients: &Self| match clients.0.get(&owners) {
            Some(map) => map.hosts.len() < MAX_HOST_COUNT,
            None => clients.0.len() < MAX_MAP_COUNT,
        };
        if !has_room(self) {
            self.remove_expired();
        }
        if has_room(self) {
            let map = self.0.entry(owners).or_insert(LoadedMap { version, hosts: BTreeMap::new() });
            map.hosts.insert(get_host(peer_address).into(), Instant::now());
        }
    }

    /// Returns the version of the oldest map on this host that lacks an owner of `topology`.
    pub fn find_stale_version(
        &self,
        peer_address: &str,
        topology: &Topology,
    ) -> Option<SlotMapVersion> {
        let (owners, host) = (list_owners(topology), get_host(peer_address));
        let stale_maps = self.0.iter().filter(|(known_owners, map)| {
            map.hosts.get(host).is_some_and(|load_time| load_time.elapsed() < RETENTION)
                && !owners.is_subset(known_owners)
        });
        stale_maps.map(|(_, map)| map.version).min()
    }
}
