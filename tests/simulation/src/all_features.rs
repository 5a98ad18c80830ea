//! Runs the clients of every feature at once under faults, and then promotes the cluster's backup.
//! It adds clients with long keys, paged values, and several changes in one transaction.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tierkv_node::node::NodeConfig;
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::backups::{PromotedNode, promote_backup, run_one_pass};
use crate::client::Client;
use crate::failure::Check;
use crate::nemesis::FaultKind;
use crate::parameters::{ClockMode, Parameters, create_default_config};
use crate::resp::Reply;
use crate::tools::Tool;
use crate::workload::CLIENT_PORTS;
use crate::world::{PROGRESS_TIMEOUT, World};
use crate::{collections, ingest, nemesis, prefix_drops, recovery, snapshots, workload};

/// Even the tombstone of such a key is a long record.
const KEY_BYTES: usize = 300;
/// A collection with this many members is paged, and so is a hash with their values.
const LARGE_MEMBER_COUNT: u64 = 160;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The commands that add, remove and list members, in which `#` stands for a member.
const COMMANDS: [[&str; 3]; 3] = [
    ["SADD $ #", "SREM $ #", "SMEMBERS $"],
    ["ZADD $ 1 #", "ZREM $ #", "ZRANGE $ 0 -1"],
    ["HSET $ # #", "HDEL $ #", "HKEYS $"],
];

pub fn draw_parameters(seed: u64) -> Parameters {
    let mut parameters = Parameters::draw(seed).with_erase_blocks(seed).with_scripts();
    parameters.fault_duration = parameters.fault_duration.min(Duration::from_secs(10));
    // Damaged segments and wrong clocks make passes fail until an operator acts.
    parameters.fault_kinds.retain(|kind| FaultKind::COMMON.contains(kind));
    let parameters = parameters.with_snapshots().with_replicas();
    Parameters {
        clock_mode: ClockMode::Exact,
        has_expiry_clients: false,
        has_ingests: true,
        ..if seed.is_multiple_of(2) { parameters.with_merged_logs() } else { parameters }
    }
}

/// Like [`draw_parameters`], but the nodes' only options are a snapshot schedule and an SSD cache.
pub fn draw_default_parameters(seed: u64) -> Parameters {
    let node = NodeConfig { disk_cache_bytes: 1 << 30, ..create_default_config() };
    Parameters { node, has_direct_routing: true, ..draw_parameters(seed) }.with_snapshots()
}

/// A key with one client, which never adds a member twice, and stops after an unknown outcome.
struct Row {
    tag: u64,
    key: String,
    commands: [&'static str; 3],
    /// The members that were acknowledged, and that no removal has named.
    live_members: Vec<u64>,
    deleted_members: Vec<u64>,
    next_member: u64,
}

fn format_member(member: u64) -> String {
    format!("{member:060}")
}

impl Row {
    fn draw(client: &mut Client) -> Self {
        let tag = client.random.draw(0..client.world.parameters.tag_count);
        let name = format!("{{t{tag}}}row{}", client.world.take_timestamp_us());
        let (key, commands) = (format!("{name:-<KEY_BYTES$}"), client.random.choose(&COMMANDS));
        let (live_members, deleted_members) = Default::default();
        Self { tag, key, commands, live_members, deleted_members, next_member: 0 }
    }

    fn format_command(&self, index: usize, members: &[u64]) -> String {
        let (name, operands) = self.commands[index].split_once('$').expect("it has a key");
        let operands = members.iter().map(|member| operands.replace('#', &format_member(*member)));
        format!("{name}{}{}", self.key, String::from_iter(operands))
    }

    /// Returns the commands of one transaction, and the members that it adds and removes.
    fn draw_changes(&mut self, client: &mut Client) -> (Vec<String>, Vec<u64>, Vec<u64>) {
        if !self.live_members.is_empty() && client.random.draw_flag(0.2) {
            let removed = std::mem::take(&mut self.live_members);
            return (vec![format!("DEL {}", self.key)], Vec::new(), removed);
        }
        let is_large = self.live_members.is_empty() && client.random.draw_flag(0.5);
        let count = if is_large { LARGE_MEMBER_COUNT } else { client.random.draw(1..3) };
        let added = Vec::from_iter(self.next_member..self.next_member + count);
        self.next_member += count;
        let removed_count = client.random.draw(0..=self.live_members.len().min(2));
        let removed = Vec::from_iter(self.live_members.drain(..removed_count));
        let removals = removed.iter().map(|member| self.format_command(1, &[*member]));
        ([self.format_command(0, &added)].into_iter().chain(removals).collect(), added, removed)
    }

    /// Returns whether `commands` were acknowledged, as a transaction or as a script.
    async fn run_transaction(&self, client: &mut Client, mut commands: Vec<String>) -> bool {
        // A Lua call takes at most 250 arguments.
        if commands[0].split(' ').count() < 250 && client.random.draw_flag(0.3) {
            let format_call =
                |command: &String| format!("redis.call('{}');", command.replace(' ', "','"));
            let script = String::from_iter(commands.iter().map(format_call));
            commands = vec![format!("EVAL {script} 1 {}", self.key)];
        }
        // A redirect of this read finds the owner.
        client.send_command(self.tag, &format!("EXISTS {}", self.key)).await;
        let Some(process) = client.choose_process(self.tag) else { return false };
        let commands = [vec!["MULTI".into()], commands, vec!["EXEC".into()]].concat();
        let start_us = client.world.take_timestamp_us();
        let replies = client.send_commands(&process, &commands).await.unwrap_or_default();
        match replies.get(commands.len() - 1) {
            Some((Reply::Array(replies), _)) => {
                assert!(!replies.iter().any(|each| matches!(each, Reply::Error(_))), "{replies:?}");
                true
            }
            Some((Reply::Error(error), _)) => {
                collections::check_error(&client.world, self.tag, start_us, error);
                false
            }
            _ => false,
        }
    }

    /// `reply` lists the members. A backup may lack the live ones.
    fn check_members(&self, world: &World, reply: Reply, is_backup: bool) {
        let Reply::Array(members) = reply else { panic!("{} got {reply:?}", self.commands[2]) };
        let is_present = |member: &&u64| members.contains(&Reply::Text(format_member(**member)));
        let revived = self.deleted_members.iter().find(is_present);
        let lost = self.live_members.iter().find(|member| !is_backup && !is_present(member));
        if revived.or(lost).is_some() {
            let message =
                format!("a row revived {revived:?} and lost {lost:?}; is_backup is {is_backup}");
            world.failures.report(Check::History, message);
        }
    }

    fn format_read(&self) -> String {
        self.commands[2].replace('$', &self.key)
    }
}

async fn change_rows(world: Arc<World>, stop: CancellationToken) -> Vec<Row> {
    let (mut client, mut rows) = (Client::new(&world), Vec::new());
    client.port = client.random.choose(&CLIENT_PORTS);
    while !stop.is_cancelled() {
        let mut row = Row::draw(&mut client);
        for _ in (0..client.random.draw(2..12)).take_while(|_| !stop.is_cancelled()) {
            sleep(client.random.draw_duration(10, 200)).await;
            let (commands, added, removed) = row.draw_changes(&mut client);
            if !row.run_transaction(&mut client, commands).await {
                break;
            }
            record_probe("simulation.long_key_changed");
            row.live_members.extend(added);
            row.deleted_members.extend(removed);
        }
        rows.push(row);
    }
    rows
}

/// Repeats `command` until it succeeds.
async fn complete_command(client: &mut Client, tag: u64, command: &str) -> Reply {
    let (deadline, mut failure) = (Instant::now() + PROGRESS_TIMEOUT, None);
    loop {
        match client.send_command(tag, command).await {
            reply @ (Some(Reply::Error(_)) | None) => {
                // The redirect of a random node would hide the owner's error.
                let is_redirect =
                    matches!(&reply, Some(Reply::Error(error)) if error.starts_with("MOVED"));
                if !is_redirect || failure.is_none() {
                    failure = reply;
                }
                client.world.check_deadline(deadline, || format!("a command got {failure:?}")).await
            }
            Some(reply) => return reply,
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Drops a key whose write has timed out while slow reads delayed the load of its row.
async fn drop_after_slow_write(world: &Arc<World>) {
    let (mut client, tool) = (Client::new(world), Tool::new(world));
    let write = "HSET slow:{t0} field value";
    complete_command(&mut client, 0, write).await;
    // This flushes the row, so that it can be evicted.
    tool.admin.drop_prefix(&tool, b"other:").await.expect("the faults have stopped");
    let rule = FaultRule::new(Fault::Latency(client.random.draw_duration(200, 700)));
    world.backend.set_faults([rule.with_method(Method::Get).with_key("/table/")]);
    let reply = client.send_command(0, &write.replace("value", "later")).await;
    if matches!(&reply, Some(Reply::Error(error)) if error.starts_with("INDETERMINATE")) {
        record_probe("simulation.drop_after_indeterminate_write");
    }
    tool.admin.drop_prefix(&tool, b"slow:").await.expect("the faults have stopped");
    world.backend.clear_faults();
    sleep(Duration::from_secs(3)).await;
    if reply.is_some()
        && complete_command(&mut client, 0, "EXISTS slow:{t0}").await != Reply::Integer(0)
    {
        world
            .failures
            .report(Check::History, format!("a write that got {reply:?} undid a later drop"));
    }
}

async fn run_passes(world: Arc<World>) {
    let mut random = world.create_random();
    loop {
        sleep(random.draw_duration(1000, 20_000)).await;
        let result = run_one_pass(&world).await;
        tracing::info!(?result, "a pass ended");
    }
}

/// Needs the parameters of [`draw_parameters`].
pub async fn run_all_features(world: Arc<World>) {
    let stop = CancellationToken::new();
    world.start_nodes();
    let _operator = world.spawn(world.clone().forget_dead_processes_on_request());
    world.wait_until_converged().await;
    run_one_pass(&world).await.expect("no fault has started");
    let passes = world.env.spawn(TaskClass::Current, run_passes(world.clone()));

    let row_clients = [(); 3].map(|()| world.spawn(change_rows(world.clone(), stop.clone())));
    let histories = world.spawn(collections::record_histories(world.clone(), stop.clone()));
    let mut clients = vec![
        snapshots::run_rounds(world.clone(), stop.clone()).boxed(),
        prefix_drops::run_rounds(world.clone(), stop.clone()).boxed(),
        ingest::IngestClient::new(&world).run_until_stopped(stop.clone()).map(drop).boxed(),
    ];
    let run_client = |_| workload::run_client(world.clone(), stop.clone()).boxed();
    clients.extend((0..world.parameters.client_count).map(run_client));
    let clients = Vec::from_iter(clients.into_iter().map(|client| world.spawn(client)));
    nemesis::inject_faults(&world, &stop).await;
    drop(passes);

    recovery::check_service(&world).await;
    join_all(clients).await;
    let rows = Vec::from_iter(join_all(row_clients).await.into_iter().flatten());
    let mut histories = histories.await;
    recovery::check_durability(&world).await;
    collections::check_histories(&world, &mut histories).await;
    let mut client = Client::new(&world);
    for row in &rows {
        let reply = complete_command(&mut client, row.tag, &row.format_read()).await;
        row.check_members(&world, reply, false);
    }
    drop_after_slow_write(&world).await;

    promote_backup(&world).await.expect("the backup has no faults");
    let mut node = PromotedNode::start(&world);
    for row in &rows {
        row.check_members(&world, node.run_command(&row.format_read()).await, true);
    }
}
