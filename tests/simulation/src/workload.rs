//! Random clients.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_history::{Operation, Outcome, Response};
use tierkv_server::Port;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::keyspace::{flush_keys, scan_cluster};
use crate::process::Process;
use crate::request::{KeyKind, Request, RequestId, get_key_name};
use crate::resp::Reply;
use crate::world::World;

/// Each random client uses one of these.
pub const CLIENT_PORTS: [Port; 3] = [Port::Cluster, Port::Cluster, Port::Proxy];
const MAX_RETRY_COUNT: usize = 3;
/// The most keys that one call of [`read_keys_from`] reads.
const MAX_READ_COUNT: u64 = 12;

struct Workload {
    client: Client,
    /// Earlier requests with an ID, which are repeated much later.
    repeatable: Vec<Request>,
    /// Whether each step on a string is a transaction, so that failovers find open watches.
    prefers_transactions: bool,
}

/// Sends random requests until `stop` is cancelled.
pub async fn run_client(world: Arc<World>, stop: CancellationToken) {
    let mut client = Client::new(&world);
    client.timeout = client.random.draw_duration(100, 2000);
    client.port = client.random.choose(&CLIENT_PORTS);
    let prefers_transactions = client.port == Port::Proxy && client.random.draw_flag(0.5);
    let mut workload = Workload { client, repeatable: Vec::new(), prefers_transactions };
    let max_think_ms = world.parameters.max_think_time.as_millis() as u64;
    while !stop.is_cancelled() {
        workload.run_step().await;
        sleep(Duration::from_millis(workload.client.random.draw(1..=max_think_ms))).await;
    }
}

/// Reads some keys from `process`, whoever owns them. This is how a former owner is asked.
pub async fn read_keys_from(client: &mut Client, process: &Process) {
    let key_count = client.world.parameters.key_count;
    let requests = (0..key_count.min(MAX_READ_COUNT)).map(|key| Request::new(key, Operation::Read));
    if client.random.draw_flag(0.5) {
        client.run_pipeline(process, &requests.collect::<Vec<_>>()).await;
        return;
    }
    // The reads of a pipeline share their confirmations, which hides a read that omits its own.
    let world = &client.world;
    let read_on_new_connection =
        |request| async move { Client::new(world).run_request(process, request).await };
    join_all(requests.map(read_on_new_connection)).await;
}

impl Workload {
    async fn run_step(&mut self) {
        let world = self.client.world.clone();
        let key = self.draw_key();
        let process = if self.client.random.draw_flag(0.05) {
            let processes = world.list_processes();
            (!processes.is_empty()).then(|| self.client.random.choose(&processes))
        } else {
            self.client.choose_process(key)
        };
        let Some(process) = process else { return };
        let is_string = KeyKind::from_key(key) == KeyKind::String;
        match self.client.random.draw(0..100) {
            _ if is_string && self.prefers_transactions => {
                let delay = Duration::from_millis(self.client.random.draw(100..1000));
                self.compare_and_swap(&process, key, delay).await;
            }
            0..2 if world.parameters.node.server.allow_flush => {
                flush_keys(&mut self.client, &process).await;
            }
            2..10 if is_string => {
                let delay = self.client.random.draw_duration(1, 300);
                self.compare_and_swap(&process, key, delay).await;
            }
            10..20 if !self.repeatable.is_empty() => {
                let request = self.client.random.choose(&self.repeatable);
                if let Some(process) = self.client.choose_process(request.key) {
                    self.client.run_request(&process, request).await;
                }
            }
            21 if is_string => self.swap_after_reconnect(&process, key).await,
            20 => {
                scan_cluster(&mut self.client, &process).await;
            }
            _ => self.run_random_pipeline(&process, key).await,
        }
    }

    /// Prefers low keys, so that clients collide on some keys while others become cold.
    fn draw_key(&mut self) -> u64 {
        let key_count = self.client.world.parameters.key_count;
        let limit = self.client.random.choose(&[key_count.min(6), key_count]);
        self.client.random.draw(0..limit)
    }

    async fn run_random_pipeline(&mut self, process: &Process, first_key: u64) {
        let mut requests = vec![self.draw_request(first_key)];
        for _ in 1..self.client.random.draw_size(1, 6) {
            let key = if self.client.random.draw_flag(0.3) { first_key } else { self.draw_key() };
            requests.push(self.draw_request(key));
        }
        let attempts = self.client.run_pipeline(process, &requests).await;
        for (request, mut attempt) in requests.into_iter().zip(attempts) {
            if request.id.is_none() {
                continue;
            }
            self.repeatable.push(request);
            for _ in 0..self.client.random.draw(0..=MAX_RETRY_COUNT) {
                if !matches!(attempt.outcome, Outcome::Completed(_))
                    && let Some(process) = self.client.choose_process(request.key)
                {
                    attempt = self.client.run_request(&process, request).await;
                }
            }
        }
    }

    fn draw_request(&mut self, key: u64) -> Request {
        let Client { world, random, .. } = &mut self.client;
        let (kind, value) = (KeyKind::from_key(key), world.take_timestamp_us());
        let operation = match (random.draw(0..20), kind) {
            (5..7, _) if world.parameters.has_erase_blocks() => Operation::Erase,
            (7, _) if world.parameters.has_erase_blocks() => Operation::Unblock,
            (0..8, _) => Operation::Read,
            (8..19, KeyKind::Counter) => Operation::Increment,
            (8..10, KeyKind::String | KeyKind::Pair) => Operation::WriteIfAbsent { value },
            (10..12, KeyKind::String) => {
                let ttl_us = random.draw_duration(5, 2000).as_micros() as u64;
                Operation::WriteExpiring { value, ttl_us }
            }
            (12, KeyKind::String) => Operation::Swap { value },
            (8..17, _) => Operation::Write { value },
            _ => Operation::Delete,
        };
        let can_have_id =
            !matches!(operation, Operation::Read | Operation::Swap { .. } | Operation::Unblock);
        let id = (can_have_id && random.draw_flag(0.4)).then(|| {
            let unix_ms = random.draw_flag(0.5).then(|| world.env.get_unix_ms());
            RequestId { number: value, unix_ms }
        });
        let has_alternative = !matches!(operation, Operation::Delete | Operation::Erase)
            || !world.parameters.has_erase_blocks();
        Request { key, operation, id, is_alternative: random.draw_flag(0.3) && has_alternative }
    }

    /// Acts as a declared library that reconnects after its `WATCH`, and does not tell the program.
    async fn swap_after_reconnect(&mut self, process: &Process, key: u64) {
        let client = &mut self.client;
        let read = client.run_request(process, Request::new(key, Operation::Read)).await;
        sleep(client.random.draw_duration(1, 300)).await;
        if let Outcome::Completed(Response::Value(expected)) = read.outcome
            && client.reconnect_as(process, "tierkv-watch").await
        {
            let operation =
                Operation::CompareAndSwap { expected, value: client.world.take_timestamp_us() };
            client.run_request(process, Request::new(key, operation)).await;
        }
        client.close_connections(process);
    }

    async fn compare_and_swap(&mut self, process: &Process, key: u64, exec_delay: Duration) {
        let client = &mut self.client;
        let watch = format!("WATCH {}", get_key_name(&client.world.parameters, key));
        let replies = client.send_commands(process, &[watch]).await.unwrap_or_default();
        if !matches!(replies[..], [(Reply::Text(_), _)]) {
            return;
        }
        let read = client.run_request(process, Request::new(key, Operation::Read)).await;
        if let Outcome::Completed(Response::Value(expected)) = read.outcome {
            sleep(exec_delay).await;
            let operation =
                Operation::CompareAndSwap { expected, value: client.world.take_timestamp_us() };
            client.run_request(process, Request::new(key, operation)).await;
        }
        if client.is_connected(process) {
            client.send_commands(process, &["UNWATCH".into()]).await;
        }
    }
}
