//! Clients that resend every write that timed out.

use std::time::Duration;

use futures::future::join_all;
use tierkv_history::Operation;
use tierkv_simulation::client::Client;
use tierkv_simulation::request::Request;
use tierkv_simulation::run_scenario;
use tierkv_store::Latency;

use crate::stage::{Stage, create_parameters, expect_success, list_string_keys};

/// The resent writes alone exceed what the namespace can commit. Each must still succeed.
#[test]
fn retry_storm_ends() {
    for seed in 0..3 {
        let mut parameters = create_parameters(1);
        parameters.store_latency = Latency::Fixed(Duration::from_millis(40));
        parameters.node.engine.batch_bytes = 263;
        parameters.node.server.write_timeout = Duration::from_millis(208).into();
        let report = run_scenario(seed, parameters, None, async |world| {
            Stage::start(world.clone()).await;
            let erase = async |key| {
                let request =
                    Request { is_alternative: true, ..Request::new(key, Operation::Delete) };
                Client::new(&world).complete_request(request).await
            };
            let erasures: Vec<_> = list_string_keys(400).map(erase).collect();
            assert!(join_all(erasures).await.iter().all(Option::is_some));
        });
        expect_success(seed, &report);
        assert!(report.probe_counts.contains_key("engine.write_refused_for_overload"));
    }
}
