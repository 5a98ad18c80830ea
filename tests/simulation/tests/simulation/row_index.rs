//! Races between loads and writes of one row.

use std::sync::Arc;

use tierkv_simulation::client::Client;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Method};
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, create_parameters, create_rule};

#[test]
fn slow_load_does_not_cache_a_replaced_value() {
    async fn run<const IS_FLUSHED: bool>(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let node = world.get_process(0).get_node().unwrap();
        let flush_and_evict = async || {
            node.cluster.list_owned_namespaces()[0].flush_memtable().await.unwrap();
            node.engine.get_row_cache().set_capacity(0);
            node.engine.get_row_cache().set_capacity(1 << 20);
        };
        flush_and_evict().await;
        let delay = create_rule(Fault::Latency(SECOND), Method::Get, "/table/");
        stage.set_store_faults(0, [delay.with_count(1)]);
        let replace_value = async {
            sleep(SECOND / 10).await;
            assert!(stage.write_at(0).await);
            if IS_FLUSHED {
                flush_and_evict().await;
            }
        };
        let mut reader = Client::new(&world);
        futures::future::join(reader.read_key(0), replace_value).await;
        stage.read_at(0).await;
    }
    let mut parameters = create_parameters(1);
    parameters.node.disk_cache_bytes = 0;
    check_rule("stale_cache_fill", parameters.clone(), run::<false>);
    check_rule("stale_cache_fill", parameters, run::<true>);
}
