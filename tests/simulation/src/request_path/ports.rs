//! Checks the shard port's slot map (D2), and that the direct port refuses writes (D3).

use std::sync::Arc;

use tierkv_server::Port;
use tokio::time::sleep;

use super::Run;
use super::scans::{KEY_COUNT, get_scanned_key};
use crate::client::Client;
use crate::failure::Check;
use crate::resp::Reply;

pub(super) async fn check_ports(run: Arc<Run>) {
    let (mut client, mut first_slot_map) = (Client::new(&run.world), None);
    while !run.stop.is_cancelled() {
        sleep(client.random.draw_duration(50, 500)).await;
        for reply in run.send_commands(&mut client, &[Port::Shard], &["CLUSTER SLOTS".into()]).await
        {
            let has_one_shard = matches!(&reply, Reply::Array(shards) if shards.len() == 1);
            let is_constant =
                has_one_shard && *first_slot_map.get_or_insert(reply.clone()) == reply;
            if !is_constant && !reply.requests_reconnect() {
                run.world.failures.report(Check::Reply, format!("the shard port lists {reply:?}"));
            }
        }
        // The scans show whether it applied.
        let delete = format!("DEL {}", get_scanned_key(client.random.draw(0..KEY_COUNT)));
        for reply in run.send_commands(&mut client, &[Port::Cluster], &[delete]).await {
            let is_refused = matches!(&reply, Reply::Error(error) if error.starts_with("ERR "));
            if !is_refused && !reply.requests_reconnect() {
                run.world.failures.report(Check::Reply, format!("a direct write got {reply:?}"));
            }
        }
    }
}
