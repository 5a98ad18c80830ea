//! Checks that no queue, pool or task set of a node grows without bound.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::failure::Check;
use crate::world::World;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_TASK_COUNT: usize = 2000;
/// The memory of the requests that all clients can have in flight at once.
const REQUEST_ALLOWANCE_BYTES: u64 = 512 << 10;

pub async fn watch_memory(world: Arc<World>) {
    let config = &world.parameters.node.engine;
    // A batch in flight is held twice. A takeover replays its logs whatever the pool holds.
    let queue_limit = 2 * config.write_queue_bytes as u64 + REQUEST_ALLOWANCE_BYTES;
    let memtable_limit = u64::from(world.parameters.namespace_count)
        * config.memtable_memory_bytes as u64
        + queue_limit;
    // Each send buffer may add a quarter of the pool, and so may the batch that each replica applies.
    let quarter_count = 4 + world.machines.len() + usize::from(world.parameters.namespace_count);
    let replica_limit = (config.replica_memory_bytes / 4 * quarter_count) as u64;
    loop {
        sleep(CHECK_INTERVAL).await;
        for process in world.list_processes() {
            let Some(node) = process.get_node() else { continue };
            let statistics = node.engine.get_statistics();
            for (name, value, limit) in [
                ("queue_bytes", statistics.queue_bytes, queue_limit),
                ("memtable_bytes", statistics.memtable_bytes, memtable_limit),
                ("replica_bytes", statistics.replica_bytes, replica_limit),
                ("task_count", process.get_task_count() as u64, MAX_TASK_COUNT as u64),
            ] {
                if value > limit {
                    let message = format!("{name} of process {} is {value} > {limit}", process.id);
                    world.failures.report(Check::Memory, message);
                }
            }
        }
    }
}

/// Waits until every write queue is empty, which fails if a reservation has leaked.
pub async fn check_queues_drain(world: &World) {
    let is_drained = || {
        let mut nodes = world.list_processes().into_iter().filter_map(|process| process.get_node());
        nodes.all(|node| node.engine.get_statistics().queue_bytes == 0)
    };
    world.wait_until("empty write queues", is_drained).await;
}
