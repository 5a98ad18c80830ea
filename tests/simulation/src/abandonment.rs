//! Clients that time out, close their connection, retry on another one and then delete (A1-A3).
//!
//! The history allows an unanswered write to apply at any later time. These clients check the
//! stronger promise, on keys of their own: the write does not undo the delete.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_server::Port;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::process::Process;
use crate::request::get_key_name;
use crate::resp::{Connection, Reply};
use crate::world::{PROGRESS_TIMEOUT, World};
use crate::{nemesis, recovery, workload};

const CLIENT_COUNT: usize = 2;
/// Above the 512 keys that one connection may load at a time.
const MAX_PIPELINE_LENGTH: usize = 700;
/// Of a pipeline's rows, the last ones wait longest. This many of them are deleted and checked.
const DELETED_ROW_COUNT: usize = 3;

/// Hashes in one slot that no other client uses.
pub struct Rows {
    /// The key of the history whose slot they share.
    routing_key: u64,
    names: Vec<String>,
}

impl Rows {
    pub fn new(world: &World, routing_key: u64, row_count: usize) -> Self {
        let (prefix, number) =
            (get_key_name(&world.parameters, routing_key), world.take_timestamp_us());
        let names = (0..row_count).map(|index| format!("{prefix}.{number}.{index}")).collect();
        Self { routing_key, names }
    }

    pub async fn send_writes(&self, connection: &mut Connection) {
        let commands: Vec<_> = self.names.iter().map(|name| format!("HSET {name} a 1")).collect();
        connection.send_commands(commands.iter()).await;
    }

    /// Writes the rows through `process`, and closes the connection after `client_timeout`.
    pub async fn abandon_writes(&self, process: &Process, port: Port, client_timeout: Duration) {
        let Some(mut connection) = process.connect_to_port(port, 0).map(Connection::new) else {
            return;
        };
        let _ = timeout(client_timeout, async {
            self.send_writes(&mut connection).await;
            for _ in &self.names {
                connection.receive_reply().await;
            }
        })
        .await;
    }

    fn get_deleted_names(&self) -> &[String] {
        &self.names[self.names.len().saturating_sub(DELETED_ROW_COUNT)..]
    }

    /// Repeats the last write, and then deletes the last rows, each until it is acknowledged.
    pub async fn retry_and_delete(&self, client: &mut Client) {
        let last_name = self.names.last().expect("there is a row");
        self.complete_command(client, &format!("HSET {last_name} a 1")).await;
        self.complete_command(client, &format!("DEL {}", self.get_deleted_names().join(" "))).await;
    }

    pub async fn check_deleted(&self, client: &mut Client) {
        let names = self.get_deleted_names().join(" ");
        if self.complete_command(client, &format!("EXISTS {names}")).await > 0 {
            let message = format!("an abandoned write undid DEL {names}");
            client.world.failures.report(Check::History, message);
        }
    }

    async fn complete_command(&self, client: &mut Client, command: &str) -> u64 {
        let deadline = Instant::now() + client.world.parameters.fault_duration + PROGRESS_TIMEOUT;
        loop {
            let reply = client.send_command(self.routing_key, command).await;
            if let Some(Reply::Integer(count)) = reply {
                return count;
            }
            client.world.check_deadline(deadline, || format!("{command}: {reply:?}")).await;
            sleep(client.random.draw_duration(5, 100)).await;
        }
    }
}

/// Returns the rows that it deleted until `stop` was cancelled.
async fn run_client(world: Arc<World>, stop: CancellationToken) -> Vec<Rows> {
    let (mut client, mut deleted) = (Client::new(&world), Vec::new());
    while !stop.is_cancelled() {
        client.port = client.random.choose(&workload::CLIENT_PORTS);
        let routing_key = client.random.draw(0..world.parameters.key_count);
        let row_count = client.random.choose(&[1, 1, 5, 40, MAX_PIPELINE_LENGTH]);
        let process = match client.random.draw_flag(0.2) {
            true => world.find_process(client.random.draw(0..world.machines.len())),
            false => client.choose_process(routing_key),
        };
        if let Some(process) = process {
            let rows = Rows::new(&world, routing_key, row_count);
            rows.abandon_writes(&process, client.port, client.random.draw_duration(1, 1000)).await;
            rows.retry_and_delete(&mut client).await;
            deleted.push(rows);
        }
        sleep(client.random.draw_duration(100, 2000)).await;
    }
    deleted
}

/// Runs such clients beside an ordinary one, under the random faults of the world's parameters.
pub async fn run_abandonment_scenario(world: Arc<World>) {
    let stop = CancellationToken::new();
    world.start_nodes();
    let ordinary_client = world.spawn(workload::run_client(world.clone(), stop.clone()));
    let start_client = |_| world.spawn(run_client(world.clone(), stop.clone()));
    let clients: Vec<_> = (0..CLIENT_COUNT).map(start_client).collect();
    nemesis::inject_faults(&world, &stop).await;
    recovery::check_service(&world).await;
    ordinary_client.await;
    let deleted = join_all(clients).await;
    sleep(2 * world.parameters.node.server.write_timeout.get()).await;
    let mut client = Client::new(&world);
    for rows in deleted.iter().flatten() {
        rows.check_deleted(&mut client).await;
    }
}
