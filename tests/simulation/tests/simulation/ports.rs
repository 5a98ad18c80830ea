//! The port rules D2, D4 and D5, where they need a staged scenario. `request_path.rs` covers the others.

use std::sync::Arc;

use tierkv_simulation::client::Client;
use tierkv_simulation::request::get_key_name;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Method};
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, create_parameters, create_rule};

/// Returns the error with which the direct port of node `index` answers `command`, or an empty string.
async fn get_direct_error(client: &mut Client, index: usize, command: &str) -> String {
    let process = client.world.get_process(index);
    match client.send_commands(&process, &[command.into()]).await.unwrap().remove(0) {
        (Reply::Error(error), _) => error,
        _ => String::new(),
    }
}

#[test]
fn node_does_not_start_if_its_shard_address_is_a_registered_direct_address() {
    async fn run(world: Arc<World>) {
        world.start_node(0);
        world.wait_until_converged().await;
        world.kill_node(0);
        let mut config = world.parameters.create_node_config(1);
        config.cluster.shard_addresses =
            vec![world.parameters.create_node_config(0).cluster.address];
        let network = world.network.create_endpoint(config.cluster.peer_address);
        let (backend, disk) =
            (Arc::new(world.backend.create_client()), world.machines[1].disk.lock().clone());
        let result =
            tierkv_node::node::Node::start(world.env.clone(), config, backend, disk, network).await;
        assert!(result.is_err_and(|error| error.to_string().contains("is the direct address")));
    }
    check_rule("shard_address_unchecked", create_parameters(2), run);
}

#[test]
fn first_redirect_does_not_name_a_dead_owner() {
    check_rule("unchecked_first_redirect", create_parameters(3), |world| async move {
        let mut stage = Stage::start(world.clone()).await;
        let (read, entry) =
            (format!("GET {}", get_key_name(&world.parameters, 0)), stage.others[0]);
        world.kill_node(stage.owner);
        let error = get_direct_error(&mut stage.client, entry, &read).await;
        assert!(!error.ends_with(&format!("node{}:7000", stage.owner)), "{error}");
    });
}

#[test]
fn direct_port_refuses_commands_on_all_keys_beside_a_live_node() {
    check_rule("direct_port_scans_beside_peers", create_parameters(2), |world| async move {
        let mut stage = Stage::start(world).await;
        let owner = stage.owner;
        for command in ["SCAN 0", "KEYS *", "DBSIZE"] {
            let error = get_direct_error(&mut stage.client, owner, command).await;
            assert!(error.starts_with("ERR the direct port refuses"), "{command}: {error}");
        }
    });
}

#[test]
fn last_live_node_does_not_count_keys_without_all_namespaces() {
    let mut parameters = create_parameters(2);
    parameters.namespace_count = 4;
    check_rule("direct_count_skips_namespace", parameters, |world| async move {
        world.start_nodes();
        world.wait_until_converged().await;
        let failed_takeover = create_rule(Fault::Unavailable, Method::Put, "/manifest/");
        world.machines[0].link.client.set_client_faults([failed_takeover]);
        world.kill_node(1);
        sleep(10 * SECOND).await;
        let error = get_direct_error(&mut Client::new(&world), 0, "DBSIZE").await;
        assert!(error.starts_with("UNAVAILABLE"), "DBSIZE: {error}");
    });
}
