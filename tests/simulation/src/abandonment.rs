//! Clients that time out, close their connection, and then undo their write on another one (A1-A8).
//!
//! The history allows an unanswered write to apply at any later time. These clients check the
//! stronger promise, on keys of their own: the abandoned write does not undo the later one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_server::Port;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::process::Process;
use crate::request::get_key_name;
use crate::resp::{Connection, Reply};
use crate::world::{PROGRESS_TIMEOUT, World};
use crate::{nemesis, recovery, workload};

const CLIENT_COUNT: usize = 2;
/// The shortest client timeout that A8 covers.
const MIN_PROXIED_TIMEOUT: Duration = Duration::from_millis(500);
/// Above the 512 keys that one connection may load at a time.
const MAX_PIPELINE_LENGTH: usize = 700;
/// Of a pipeline's rows, the last ones wait longest. This many of them are deleted and checked.
const DELETED_ROW_COUNT: usize = 3;

fn format_write(name: &str) -> String {
    format!("HSET {name} a 1")
}

fn format_delete(name: &str) -> String {
    format!("DEL {name}")
}

/// Sends `commands` to `process`, and closes the connection after `client_timeout`.
async fn abandon_commands(
    process: &Process,
    port: Port,
    client_timeout: Duration,
    commands: &[String],
) {
    let Some(mut connection) = process.connect_to_port(port, 0).map(Connection::new) else {
        return;
    };
    let _ = timeout(client_timeout, async {
        connection.send_commands(commands.iter()).await;
        for _ in commands {
            connection.receive_reply().await;
        }
    })
    .await;
}

#[derive(Clone, Copy)]
enum AbandonedCommand {
    Write,
    /// A proxy delivers it after the delete, and its close later still.
    ProxiedWrite,
    Delete,
    Flush,
}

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

    fn list_commands(&self, format_command: fn(&str) -> String) -> Vec<String> {
        self.names.iter().map(|name| format_command(name)).collect()
    }

    pub async fn send_writes(&self, connection: &mut Connection) {
        connection.send_commands(self.list_commands(format_write).iter()).await;
    }

    pub async fn send_deletes(&self, connection: &mut Connection) {
        connection.send_commands(self.list_commands(format_delete).iter()).await;
    }

    /// Writes the rows through `process`, and closes the connection after `client_timeout`.
    pub async fn abandon_writes(&self, process: &Process, port: Port, client_timeout: Duration) {
        abandon_commands(process, port, client_timeout, &self.list_commands(format_write)).await;
    }

    /// Delivers the writes as a proxy does whose client has timed out: the close follows after `close_delay`.
    pub async fn deliver_before_close(&self, mut connection: Connection, close_delay: Duration) {
        let close_time = Instant::now() + close_delay;
        let _ = timeout_at(close_time, self.send_writes(&mut connection)).await;
        sleep_until(close_time).await;
    }

    fn get_last_name(&self) -> &str {
        self.names.last().expect("there is a row")
    }

    pub async fn write_last_row(&self, client: &mut Client) {
        self.complete_command(client, &format_write(self.get_last_name())).await;
    }

    pub async fn check_last_row(&self, client: &mut Client) {
        let name = self.get_last_name();
        if self.complete_command(client, &format!("EXISTS {name}")).await == 0 {
            let message = format!("an abandoned write undid HSET {name}");
            client.world.failures.report(Check::History, message);
        }
    }

    /// Abandons a `FLUSHALL` on `process`, and checks that a later write of the last row remains.
    pub async fn check_abandoned_flush(
        &self,
        client: &mut Client,
        process: &Process,
        client_timeout: Duration,
    ) {
        abandon_commands(process, client.port, client_timeout, &["FLUSHALL".into()]).await;
        self.write_last_row(client).await;
        // The next `FLUSHALL` may delete the row.
        sleep(client.random.draw_duration(100, 4000)).await;
        self.check_last_row(client).await;
    }

    fn get_deleted_names(&self) -> &[String] {
        &self.names[self.names.len().saturating_sub(DELETED_ROW_COUNT)..]
    }

    /// Repeats the last write, and then deletes the last rows, each until it is acknowledged.
    pub async fn retry_and_delete(&self, client: &mut Client) {
        self.write_last_row(client).await;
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

/// Abandons `command` until `stop` is cancelled, and returns the rows to check later.
async fn run_client(
    world: Arc<World>,
    stop: CancellationToken,
    command: AbandonedCommand,
) -> Vec<Rows> {
    let (mut client, mut finished) = (Client::new(&world), Vec::new());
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
            let (port, client_timeout) = (client.port, client.random.draw_duration(1, 1000));
            match command {
                AbandonedCommand::Write => {
                    rows.abandon_writes(&process, port, client_timeout).await;
                    rows.retry_and_delete(&mut client).await;
                    finished.push(rows);
                }
                AbandonedCommand::ProxiedWrite => {
                    let connection = process.connect_to_port(port, 0).map(Connection::new);
                    sleep(MIN_PROXIED_TIMEOUT + client_timeout).await;
                    rows.retry_and_delete(&mut client).await;
                    if let Some(connection) = connection {
                        let write_timeout = world.parameters.node.server.write_timeout.get();
                        // The hold lasts for 250 ms, or half of `write_timeout`.
                        let close_delay =
                            client.random.draw_duration(1, 240).min(write_timeout * 12 / 25);
                        rows.deliver_before_close(connection, close_delay).await;
                    }
                    finished.push(rows);
                }
                AbandonedCommand::Delete => {
                    let deletes = rows.list_commands(format_delete);
                    abandon_commands(&process, port, client_timeout, &deletes).await;
                    rows.write_last_row(&mut client).await;
                    finished.push(rows);
                }
                AbandonedCommand::Flush => {
                    rows.check_abandoned_flush(&mut client, &process, client_timeout).await;
                }
            }
        }
        sleep(client.random.draw_duration(100, 2000)).await;
    }
    finished
}

/// Runs such clients beside an ordinary one, under the random faults of the world's parameters.
pub async fn run_abandonment_scenario(world: Arc<World>) {
    run_clients(world, AbandonedCommand::Write).await;
}

/// Like [`run_abandonment_scenario`], with writers behind a proxy.
pub async fn run_proxied_abandonment_scenario(world: Arc<World>) {
    run_clients(world, AbandonedCommand::ProxiedWrite).await;
}

async fn run_clients(world: Arc<World>, write: AbandonedCommand) {
    let stop = CancellationToken::new();
    world.start_nodes();
    let ordinary_client = world.spawn(workload::run_client(world.clone(), stop.clone()));
    let start_client = |command| world.spawn(run_client(world.clone(), stop.clone(), command));
    let writers = [write; CLIENT_COUNT].map(start_client);
    let deleter = start_client(AbandonedCommand::Delete);
    nemesis::inject_faults(&world, &stop).await;
    recovery::check_service(&world).await;
    ordinary_client.await;
    let (deleted, written) = (join_all(writers).await, deleter.await);
    sleep(2 * world.parameters.node.server.write_timeout.get()).await;
    let mut client = Client::new(&world);
    for rows in deleted.iter().flatten() {
        rows.check_deleted(&mut client).await;
    }
    for rows in written {
        rows.check_last_row(&mut client).await;
    }
}

/// Runs one client that abandons `FLUSHALL`, under the random faults of the world's parameters.
pub async fn run_abandoned_flush_scenario(world: Arc<World>) {
    let stop = CancellationToken::new();
    world.start_nodes();
    let client = world.spawn(run_client(world.clone(), stop.clone(), AbandonedCommand::Flush));
    nemesis::inject_faults(&world, &stop).await;
    client.await;
}
