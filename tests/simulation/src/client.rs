//! A cluster client that records everything that it sends and receives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tierkv_history::{Event, Operation, Outcome, Response};
use tierkv_runtime::instrument::record_probe;
use tierkv_server::Port;
use tokio::time::{Instant, sleep, timeout_at};

use crate::failure::Check;
use crate::parameters::parse_node_index;
use crate::process::Process;
use crate::random::Random;
use crate::replica_reads::read_from_replica;
use crate::request::Request;
use crate::resp::{Connection, Reply};
use crate::watches::{WatchTracker, register_watches};
use crate::world::{PROGRESS_TIMEOUT, World};

/// A reply and the time of its arrival.
type TimedReply = (Reply, u64);

pub struct Attempt {
    pub outcome: Outcome,
    /// The error reply, or empty.
    pub error: String,
}

pub struct Client {
    pub world: Arc<World>,
    pub random: Random,
    /// How long the client waits for the replies of a pipeline before it closes the connection.
    pub timeout: Duration,
    pub port: Port,
    /// In a run with replicas, half of the pipelines of reads go to one first.
    pub may_read_replicas: bool,
    /// By process ID and port.
    connections: BTreeMap<(usize, Port), (Connection, WatchTracker)>,
    /// The node that is believed to own each hash tag.
    routes: BTreeMap<u64, usize>,
}

impl Client {
    pub fn new(world: &Arc<World>) -> Self {
        Self {
            world: world.clone(),
            random: world.create_random(),
            timeout: Duration::from_secs(10),
            port: Port::Cluster,
            may_read_replicas: false,
            connections: BTreeMap::new(),
            routes: BTreeMap::new(),
        }
    }

    /// Returns the believed owner of `key` or a random node, unless that node is down.
    pub fn choose_process(&mut self, key: u64) -> Option<Arc<Process>> {
        let (tag, node_count) = (self.get_tag(key), self.world.machines.len());
        let index = *self.routes.entry(tag).or_insert_with(|| self.random.draw(0..node_count));
        let process = self.world.find_process(index);
        if process.is_none() {
            self.routes.remove(&tag);
        }
        process
    }

    fn get_tag(&self, key: u64) -> u64 {
        key % self.world.parameters.tag_count
    }

    pub(crate) fn update_route(&mut self, key: u64, reply: Option<&Reply>) {
        let tag = self.get_tag(key);
        match reply {
            Some(Reply::Error(error)) if error.starts_with("MOVED") => {
                let index = error.rsplit(' ').next().and_then(parse_node_index);
                self.routes.insert(tag, index.expect("MOVED names a node"));
            }
            Some(Reply::Error(_)) if self.random.draw_flag(0.5) => {}
            Some(Reply::Error(_)) | None => drop(self.routes.remove(&tag)),
            Some(_) => {}
        }
    }

    /// Returns whether a connection to `process` is open. Transactions need to know.
    pub fn is_connected(&self, process: &Process) -> bool {
        self.connections.contains_key(&(process.id, self.port))
    }

    /// Replaces the connection to `process` by one with the client name `name`. Returns whether that is open.
    pub async fn reconnect_as(&mut self, process: &Process, name: &str) -> bool {
        self.close_connections(process);
        let replies = self.send_commands(process, &[format!("CLIENT SETNAME {name}")]).await;
        matches!(replies.as_deref(), Some([(Reply::Text(_), _)]))
    }

    pub fn close_connections(&mut self, process: &Process) {
        self.connections.retain(|(process_id, _), _| *process_id != process.id);
    }

    async fn read_from_replicas(&mut self, commands: &[String]) -> Option<Vec<TimedReply>> {
        (self.may_read_replicas
            && self.world.parameters.has_replicas
            && self.random.draw_flag(0.5))
        .then_some(())?;
        let mut replies = Vec::new();
        for command in commands {
            let reply = read_from_replica(&self.world, command).await?;
            replies.push((reply, self.world.take_timestamp_us()));
        }
        Some(replies)
    }

    /// Sends a pipeline, and returns the replies that arrived, or `None` if nothing was sent.
    pub async fn send_commands(
        &mut self,
        process: &Process,
        commands: &[String],
    ) -> Option<Vec<TimedReply>> {
        if let Some(replies) = self.read_from_replicas(commands).await {
            return Some(replies);
        }
        let connection_key = (process.id, self.port);
        let (mut connection, mut watches) = match self.connections.remove(&connection_key) {
            Some(connection) => connection,
            None => {
                let stream = process.connect_to_port(self.port, self.random.draw(0..2))?;
                let mut connection = Connection::new(stream);
                if self.port == Port::Cluster && self.world.parameters.has_direct_routing {
                    let declaration = [String::from("CLIENT ROUTING DIRECT")];
                    connection.send_commands(declaration.iter()).await.then_some(())?;
                    let deadline = Instant::now() + self.timeout;
                    timeout_at(deadline, connection.receive_reply()).await.ok()??;
                }
                (connection, WatchTracker::default())
            }
        };
        register_watches(&self.world, commands);
        let start_us = self.world.scheduler.get_elapsed_time().as_micros() as u64;
        if !connection.send_commands(commands.iter()).await {
            return None;
        }
        let (deadline, mut replies) = (Instant::now() + self.timeout, Vec::new());
        for command in commands {
            let Ok(Some(reply)) = timeout_at(deadline, connection.receive_reply()).await else {
                return Some(replies);
            };
            if self.port != Port::Cluster && reply.is_redirect() {
                let message = format!("{command:.80} got {reply:?} on {:?}", self.port);
                self.world.failures.report(Check::Reply, message);
            }
            let reply = (reply, self.world.take_timestamp_us());
            watches.check_reply(&self.world, command, start_us, &reply);
            replies.push(reply);
        }
        if !replies.iter().any(|(reply, _)| reply.requests_reconnect()) {
            self.connections.insert(connection_key, (connection, watches));
        }
        Some(replies)
    }

    /// Sends one command to the believed owner of the slot of `key`, outside the history.
    pub async fn send_command(&mut self, key: u64, command: &str) -> Option<Reply> {
        let process = self.choose_process(key)?;
        let replies = self.send_commands(&process, &[command.into()]).await;
        let reply = replies.and_then(|mut replies| replies.pop()).map(|(reply, _)| reply);
        tracing::info!(process = process.id, command, ?reply);
        self.update_route(key, reply.as_ref());
        reply
    }

    /// Sends `requests` as one pipeline, and records an event for each.
    pub async fn run_pipeline(&mut self, process: &Process, requests: &[Request]) -> Vec<Attempt> {
        let world = self.world.clone();
        let (mut commands, mut last_indexes) = (Vec::new(), Vec::new());
        for request in requests {
            commands.extend(request.encode_commands(&world.parameters));
            last_indexes.push(commands.len() - 1);
        }
        let start_us = world.take_timestamp_us();
        let replies = self.send_commands(process, &commands).await;
        let (mut attempts, mut redirected_tags) = (Vec::new(), BTreeSet::new());
        for (request, index) in requests.iter().zip(last_indexes) {
            let reply = replies.as_ref().and_then(|replies| replies.get(index));
            let end_us = reply.map_or_else(|| world.take_timestamp_us(), |(_, end_us)| *end_us);
            let reply = reply.map(|(reply, _)| reply);
            self.update_route(request.key, reply);
            let attempt = match reply {
                Some(reply) => self.decode_attempt(request, start_us, reply),
                None if replies.is_none() => {
                    Attempt { outcome: Outcome::Refused, error: "".into() }
                }
                None => Attempt { outcome: Outcome::Unanswered, error: "".into() },
            };
            let event = Event {
                request_id: request.id.map(|id| id.number),
                pipeline_id: (requests.len() > 1).then_some(start_us),
                note: format!("process {} {}", process.id, attempt.error),
                ..Event::new(request.key, start_us, end_us, request.operation, attempt.outcome)
            };
            tracing::info!(key = event.key, "{event}");
            let tag = self.get_tag(request.key);
            if attempt.error.starts_with("MOVED") || attempt.error.starts_with("TRYAGAIN") {
                redirected_tags.insert(tag);
            } else if redirected_tags.contains(&tag)
                && request.operation != Operation::Read
                && matches!(attempt.outcome, Outcome::Completed(_) | Outcome::Indeterminate)
            {
                let message = format!("a write ran after a redirect in its pipeline: {event}");
                world.failures.report(Check::Reply, message);
            }
            world.history.lock().push(event);
            attempts.push(attempt);
        }
        attempts
    }

    fn decode_attempt(&self, request: &Request, start_us: u64, reply: &Reply) -> Attempt {
        let world = &self.world;
        let error = if let Reply::Error(error) = reply { error.clone() } else { String::new() };
        let outcome = request.decode_outcome(&world.parameters, reply);
        if outcome.is_none()
            || (error.starts_with("CORRUPT")
                && !world.damage_oracle.allows_corrupt(world, request, start_us))
        {
            world.failures.report(Check::Reply, format!("{request:?} got {error}"));
        }
        record_probe(match error.split(' ').next() {
            Some("") => "reply.success",
            Some("EXPIREDID") if error.contains("already ran") => "reply.applied",
            Some("CORRUPT") => "reply.corrupt",
            Some("ERASED") => "reply.erased",
            Some("EXPIREDID") => "reply.expired_id",
            Some("INDETERMINATE") => "reply.indeterminate",
            Some("NOWATCH") => "reply.no_watch",
            Some("OOM") => "reply.oom",
            Some("UNAVAILABLE") => "reply.unavailable",
            _ => "reply.redirect",
        });
        Attempt { outcome: outcome.unwrap_or(Outcome::Unanswered), error }
    }

    /// Sends `request` once, to `process`.
    pub async fn run_request(&mut self, process: &Process, request: Request) -> Attempt {
        self.run_pipeline(process, &[request]).await.remove(0)
    }

    /// Repeats `request` until it completes or gets `CORRUPT`, for which it returns `None`. Fails
    /// the run after [`PROGRESS_TIMEOUT`]. A write needs a request ID.
    pub async fn complete_request(&mut self, request: Request) -> Option<Response> {
        let (deadline, mut last_error) = (Instant::now() + PROGRESS_TIMEOUT, String::new());
        loop {
            if let Some(process) = self.choose_process(request.key) {
                match self.run_request(&process, request).await {
                    Attempt { outcome: Outcome::Completed(response), .. } => return Some(response),
                    Attempt { error, .. } if error.starts_with("CORRUPT") => return None,
                    Attempt { error, .. } => last_error = error,
                }
            }
            self.world.check_deadline(deadline, || format!("{request:?}: {last_error}")).await;
            sleep(self.random.draw_duration(5, 100)).await;
        }
    }

    /// Returns the value of `key` once a node serves it.
    pub async fn read_key(&mut self, key: u64) -> Option<Response> {
        self.complete_request(Request::new(key, Operation::Read)).await
    }

    /// Applies `operation` exactly once.
    pub async fn write_key(&mut self, key: u64, operation: Operation) -> Option<Response> {
        let request = Request::new(key, operation).with_id(self.world.take_timestamp_us());
        self.complete_request(request).await
    }
}
