//! Authentic datagrams that a node must ignore: replayed ones, and those from a copy of the bucket.

use std::sync::Arc;

use tierkv_runtime::instrument::record_probe;
use tierkv_store::MemoryBackend;

use super::Injection;
use crate::failure::Check;
use crate::monitor::BucketMonitor;
use crate::parameters::get_peer_address;
use crate::recovery::copy_bucket;

/// The peer addresses of processes on a copy start at this index.
const FIRST_COPY_INDEX: usize = 200;

impl Injection {
    pub(super) async fn replay_datagrams(&mut self) {
        self.world.network.start_recording();
        self.hold_fault(200, 3000).await;
        record_probe("fault.replayed_datagrams");
        self.world.network.replay_recording();
    }

    /// Runs a process on a copy of the bucket, under the ID of node `index` or under a new one.
    pub(super) async fn run_process_on_copy(&mut self, index: usize) {
        record_probe("fault.copied_bucket");
        let (world, copy) = (self.world.clone(), MemoryBackend::new(self.random.draw_seed()));
        copy_bucket(&world).into_iter().for_each(|(key, bytes)| copy.write_object(&key, bytes));
        let address_index = FIRST_COPY_INDEX + self.number as usize;
        let node_index = self.random.choose(&[index, address_index]);
        let monitor = BucketMonitor::new(Arc::default());
        let process = world.start_extra_process(node_index, address_index, copy, monitor);
        self.hold_fault(200, 3000).await;
        process.kill();
        for node in world.list_processes().iter().filter_map(|process| process.get_node()) {
            let members = node.cluster.get_topology().nodes;
            if members.iter().any(|member| member.peer_address == get_peer_address(address_index)) {
                world
                    .failures
                    .report(Check::Reply, "a process on a copy of the bucket has joined".into());
            }
        }
    }
}
