//! Records short histories of hashes whose TTLs change, and checks each for linearizability.

use std::sync::Arc;

use futures::future::join_all;
use tierkv_history::Options;
use tierkv_history::expiring_row::{
    ROW_CLIENTS, Role, RowEvent, RowOperation, RowOutcome, check_row_history,
};
use tierkv_runtime::instrument::record_probe;
use tierkv_server::Port;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::resp::Reply;
use crate::world::World;

fn list_numbers(reply: &Reply) -> Vec<i64> {
    match reply {
        Reply::Null => vec![0],
        Reply::Integer(number) => vec![*number as i64],
        Reply::Text(text) | Reply::Error(text) => text.parse().into_iter().collect(),
        Reply::Array(replies) => replies.iter().flat_map(list_numbers).collect(),
    }
}

async fn run_client(
    world: &Arc<World>,
    key: &str,
    is_split: bool,
    role: Role,
    pipeline_count: usize,
) -> Vec<RowEvent> {
    let (mut client, mut events) = (Client::new(world), Vec::new());
    client.may_read_replicas = true;
    client.port = client.random.choose(&[Port::Cluster, Port::Cluster, Port::Proxy]);
    let origin_ms = world.env.get_unix_ms() - world.scheduler.get_elapsed_time().as_millis() as u64;
    for _ in 0..pipeline_count {
        sleep(client.random.draw_duration(1, 60)).await;
        let Some(process) = client.choose_process(0) else { continue };
        let start_us = world.take_timestamp_us();
        let operations =
            RowOperation::draw_pipeline(role, start_us, |end| client.random.draw(0..end));
        let convert = |operation: RowOperation| match is_split {
            true => {
                operation.convert_for_split_row(key, origin_ms, |end| client.random.draw(0..end))
            }
            false => (operation, operation.format_command(key, origin_ms)),
        };
        let (operations, commands): (Vec<_>, Vec<_>) = operations.into_iter().map(convert).unzip();
        let Some(replies) = client.send_commands(&process, &commands).await else {
            continue;
        };
        client.update_route(0, replies.last().map(|(reply, _)| reply));
        for (index, operation) in operations.into_iter().enumerate() {
            let (outcome, end_us) = match replies.get(index) {
                Some((Reply::Error(error), end_us)) => (RowOutcome::from_error(error), *end_us),
                Some((reply, end_us)) => (RowOutcome::Completed(list_numbers(reply)), *end_us),
                None => (RowOutcome::Uncertain, world.take_timestamp_us()),
            };
            // A pipeline orders only the commands that share a key, as any two with several keys do.
            let field = operation.get_field().filter(|_| is_split);
            let pipeline_id = start_us << 8 | field.map_or(0, |field| field as u64 + 1);
            events.push(RowEvent { start_us, end_us, pipeline_id, operation, outcome });
        }
        if events.iter().any(RowEvent::is_uncertain_write) {
            break;
        }
    }
    events
}

/// Checks one row after another until `stop` is cancelled.
pub async fn check_expiring_rows(world: Arc<World>, stop: CancellationToken) {
    let clock_tolerance_us = world.parameters.get_clock_tolerance_us();
    let options = Options { clock_tolerance_us, ..Options::default() };
    while !stop.is_cancelled() {
        let key = format!("{{t0}}row{}", world.take_timestamp_us());
        let is_split = world.env.next_u64().is_multiple_of(2);
        let clients =
            ROW_CLIENTS.map(|(role, count)| run_client(&world, &key, is_split, role, count));
        if let Err(message) = check_row_history(&join_all(clients).await.concat(), &options) {
            world.failures.report(Check::History, format!("{key}: {message}"));
        }
        record_probe("simulation.row_history_checked");
    }
}
