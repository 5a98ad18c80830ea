//! Backs a cluster up and promotes the backup, with tools that are killed at random times. Each key is
//! a hash with one client, which never writes a field twice.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_admin::{Admin, Backup, BackupSource};
use tierkv_engine::BackupConnector;
use tierkv_format::backup::BackupLocation;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, TaskClass};
use tierkv_store::{Backend, Fault, FaultRule, MemoryBackend, Store};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::monitor::BucketMonitor;
use crate::process::Process;
use crate::resp::Reply;
use crate::tools::Tool;
use crate::world::{PROGRESS_TIMEOUT, World};
use crate::{nemesis, workload};

const KEY_COUNT: u64 = 6;
const MAX_ATTEMPT_COUNT: usize = 4;
/// The promoted node's peer address.
const PROMOTED_INDEX: usize = 50;

/// Gives every node the simulation's second bucket.
pub struct Connector(pub MemoryBackend);

impl std::fmt::Debug for Connector {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Connector")
    }
}

#[async_trait::async_trait]
impl BackupConnector for Connector {
    fn get_own_url(&self) -> String {
        "s3://source".into()
    }

    async fn connect(&self, _: &BackupLocation) -> Result<Arc<dyn Backend>, String> {
        Ok(Arc::new(self.0.clone()))
    }
}

fn create_store(world: &World, env: &Env, client: MemoryBackend) -> Store {
    Store::new(env.clone(), Arc::new(client), world.parameters.node.store.clone())
}

/// Starts a process of `tierkv backup`, which reaches the second bucket through `client`.
pub async fn start_backup(world: &Arc<World>, client: MemoryBackend) -> Result<Arc<Backup>> {
    let connector = &Connector(client.clone());
    let source =
        BackupSource { connector, endpoint: None, region: None, accepts_new_endpoint: false };
    let target = BackupLocation { url: "s3://backup".into(), ..BackupLocation::default() };
    let admin = Tool::new(world).admin;
    let copy =
        admin.register_backup(create_store(world, &world.env, client), source, target).await?;
    Ok(Backup::new(admin, copy, false))
}

pub async fn run_one_pass(world: &Arc<World>) -> Result<()> {
    start_backup(world, world.backup_backend.clone()).await?.run_pass(false, drop).await.map(drop)
}

pub async fn open_backup(world: &World) -> Result<Admin> {
    Admin::open(world.env.clone(), create_store(world, &world.env, world.backup_backend.clone()))
        .await
}

pub async fn promote_backup(world: &World) -> Result<()> {
    open_backup(world).await?.promote_backup(Default::default(), |_, _| ()).await.map(drop)
}

/// A cluster of one node on the promoted backup.
pub struct PromotedNode {
    client: Client,
    process: Arc<Process>,
}

impl PromotedNode {
    pub fn start(world: &Arc<World>) -> Self {
        let monitor = BucketMonitor::new(world.failures.clone());
        let process =
            world.start_extra_process(0, PROMOTED_INDEX, world.backup_backend.clone(), monitor);
        Self { client: Client::new(world), process }
    }

    /// Repeats `command` while the node is starting.
    pub async fn run_command(&mut self, command: &str) -> Reply {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        loop {
            let replies = self.client.send_commands(&self.process, &[command.into()]).await;
            let reply = replies.and_then(|mut replies| replies.pop()).map(|(reply, _)| reply);
            match reply {
                Some(Reply::Error(error)) if error.starts_with("ERASED") => {
                    return Reply::Error(error);
                }
                Some(Reply::Error(_)) | None => {}
                Some(reply) => return reply,
            }
            self.client.world.check_deadline(deadline, || format!("{command} got {reply:?}")).await;
            sleep(Duration::from_millis(100)).await;
        }
    }
}

struct KeyClient {
    client: Client,
    index: u64,
    /// Each acknowledged field that no delete has named since, with the time of that reply.
    live_fields: Vec<(u64, Instant)>,
    /// The acknowledged fields that a delete may have removed.
    doubtful_fields: Vec<u64>,
    deleted_fields: BTreeSet<u64>,
    /// A `DEL` may apply after later writes, so only deletes are checked.
    has_unresolved_delete: bool,
}

impl KeyClient {
    fn get_key(&self) -> String {
        format!("{{t{}}}backup{}", self.index % self.client.world.parameters.tag_count, self.index)
    }

    /// Returns whether `name` was acknowledged. With a request ID, it is repeated.
    async fn run_write(&mut self, name: &str, operands: String) -> bool {
        let (key, id) = (self.get_key(), self.client.world.take_timestamp_us());
        let has_id = self.client.random.draw_flag(0.5);
        let prefix = if has_id { format!("ONCE {key} backup{id} ") } else { String::new() };
        let command = format!("{prefix}{name} {key} {operands}");
        for _ in 0..if has_id { MAX_ATTEMPT_COUNT } else { 1 } {
            match self.client.send_command(self.index, command.trim()).await {
                Some(Reply::Error(_)) | None => sleep(Duration::from_millis(100)).await,
                Some(_) => return true,
            }
        }
        false
    }

    async fn run_until_stopped(mut self, stop: CancellationToken) -> Self {
        for field in (0..).take_while(|_| !stop.is_cancelled()) {
            sleep(self.client.random.draw_duration(10, 300)).await;
            let deleted_count = match self.client.random.draw(0..12) {
                0 => self.live_fields.len(),
                1..5 => self.live_fields.len().min(1),
                _ => 0,
            };
            if deleted_count == 0 {
                if self.run_write("HSET", format!("{field} {field:0300}")).await {
                    self.live_fields.push((field, Instant::now()));
                }
                continue;
            }
            let is_whole_key = deleted_count == self.live_fields.len();
            self.doubtful_fields
                .extend(self.live_fields.drain(..deleted_count).map(|(field, _)| field));
            // This also repeats earlier deletes, which may have applied without reaching the journal.
            let operands =
                Vec::from_iter(self.doubtful_fields.iter().map(u64::to_string)).join(" ");
            let (name, operands) =
                if is_whole_key { ("DEL", String::new()) } else { ("HDEL", operands) };
            if self.run_write(name, operands).await {
                record_probe("simulation.journaled_delete");
                self.deleted_fields.extend(self.doubtful_fields.drain(..));
            } else if is_whole_key {
                self.has_unresolved_delete = true;
            }
        }
        self
    }

    async fn check_key(&self, node: &mut PromotedNode, copied_before: Instant) {
        let Reply::Array(replies) = node.run_command(&format!("HKEYS {}", self.get_key())).await
        else {
            panic!("HKEYS returned no array");
        };
        let has_field = |field: &u64| replies.contains(&Reply::Text(field.to_string()));
        let copied_fields = self
            .live_fields
            .iter()
            .filter(|(_, time)| *time < copied_before && !self.has_unresolved_delete);
        let revived = self.deleted_fields.iter().find(|field| has_field(field));
        let lost = copied_fields.map(|(field, _)| field).find(|field| !has_field(field));
        if revived.or(lost).is_some() {
            let message =
                format!("promotion revived {revived:?} and lost {lost:?} of {}", self.get_key());
            self.client.world.failures.report(Check::History, message);
        }
    }
}

/// Runs processes of `backup --follow`, and kills each at a random time. `copied_before` gets the
/// start of each complete pass.
async fn run_followers(world: Arc<World>, copied_before: Arc<Mutex<Option<Instant>>>) {
    let mut random = world.create_random();
    loop {
        let follow = async {
            let backup = start_backup(&world, world.backup_backend.clone()).await?;
            loop {
                let start_time = Some(Instant::now());
                backup.run_pass(true, drop).await?;
                record_probe("simulation.backup_pass");
                let latest = copied_before.lock().max(start_time);
                *copied_before.lock() = latest;
                sleep(Duration::from_millis(300)).await;
            }
        };
        let lifetime = random.draw_duration(50, 3000) * random.choose(&[1, 1, 20]);
        let result: Result<Result<()>, _> = timeout(lifetime, follow).await;
        tracing::info!(?result, "a backup ended");
        sleep(random.draw_duration(10, 1000)).await;
    }
}

fn draw_backup_faults(world: &World) -> Vec<FaultRule> {
    let mut random = world.create_random();
    let mut faults = vec![
        Fault::Unavailable,
        Fault::LostAck,
        Fault::DelayedApply(Duration::from_secs(2)),
        Fault::TornWrite { is_acknowledged: true },
        Fault::FlipUpload { is_acknowledged: false },
        Fault::FlipDownload,
        Fault::NotFound,
        Fault::OmitListEntry,
    ];
    faults.retain(|_| random.draw_flag(0.4));
    faults.into_iter().map(|fault| FaultRule::new(fault).with_probability(0.03)).collect()
}

/// Promotes the backup while the source still runs under faults, and checks the promoted keys.
pub async fn run_drill(world: Arc<World>) {
    let (mut random, copied_before) = (world.create_random(), Arc::new(Mutex::new(None)));
    let [stop_faults, stop_clients] = [(); 2].map(|()| CancellationToken::new());
    world.start_nodes();
    let _operator = world.spawn(world.clone().forget_dead_processes_on_request());
    world.wait_until_converged().await;
    let start_client = |index| {
        let mut client = Client::new(&world);
        client.timeout = Duration::from_secs(2);
        let (live_fields, doubtful_fields, deleted_fields) = Default::default();
        let client = KeyClient {
            client,
            index,
            live_fields,
            doubtful_fields,
            deleted_fields,
            has_unresolved_delete: false,
        };
        world.spawn(client.run_until_stopped(stop_clients.clone()))
    };
    let key_clients = Vec::from_iter((0..KEY_COUNT).map(start_client));
    let start_client = |_| world.spawn(workload::run_client(world.clone(), stop_clients.clone()));
    let clients = Vec::from_iter((0..world.parameters.client_count).map(start_client));
    world.backup_backend.set_faults(draw_backup_faults(&world));
    let start_follower = |_| {
        world.env.spawn(TaskClass::Current, run_followers(world.clone(), copied_before.clone()))
    };
    let followers = Vec::from_iter((0..random.draw(1..=2)).map(start_follower));
    let deadline = Instant::now() + 5 * PROGRESS_TIMEOUT;
    while copied_before.lock().is_none() {
        world.check_deadline(deadline, || "the first pass".into()).await;
        sleep(Duration::from_millis(100)).await;
    }

    let promote = async {
        sleep(world.parameters.fault_duration.mul_f64(random.draw(0.3..1.5))).await;
        let time = copied_before.lock().expect("a pass is complete");
        for attempt_count in 1.. {
            let result =
                timeout(random.draw_duration(20, 400) * attempt_count, promote_backup(&world))
                    .await;
            if matches!(result, Ok(Ok(()))) {
                break;
            }
            world
                .check_deadline(deadline + 5 * PROGRESS_TIMEOUT, || {
                    format!("promotion: {result:?}")
                })
                .await;
        }
        // The source must acknowledge no further delete.
        sleep(Duration::from_secs(1)).await;
        stop_clients.cancel();
        time
    };
    let (copied_before, ()) =
        tokio::join!(biased; promote.boxed(), nemesis::inject_faults(&world, &stop_faults));
    join_all(clients).await;
    world.backup_backend.clear_faults();
    let mut node = PromotedNode::start(&world);
    for client in join_all(key_clients).await {
        client.check_key(&mut node, copied_before).await;
    }
    drop(followers);
}
