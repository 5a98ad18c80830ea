//! Takes a snapshot, changes keys, and exports and restores the snapshot with tools that are killed at
//! random times. Each round has new keys, and each key has one client.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_admin::RestoreOptions;
use tierkv_format::element::list_elements;
use tierkv_format::{Record, RecordKind};
use tierkv_runtime::instrument::record_probe;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::parameters::ClockMode;
use crate::resp::Reply;
use crate::tools::Tool;
use crate::world::World;

const TOOL_TIMEOUT: Duration = Duration::from_secs(20);

/// The commands before and after the snapshot, a command during the restore, and a read. Then come the
/// key's content in the snapshot, before the restore, and after it. The key is the first argument, or `$`.
const CASES: &[[&str; 7]] = &[
    ["SET 1", "", "", "GET", "1", "1", "1"],
    ["SET 1", "SET 2", "", "GET", "1", "2", "1"],
    ["", "SET 2", "", "GET", "", "2", ""],
    ["", "DEL; SET 2", "", "GET", "", "2", ""],
    ["DEL; SET 1", "SET 2", "", "GET", "1", "2", "1"],
    ["SET 1", "DEL", "", "GET", "1", "", ""],
    ["SET 1", "ERASE", "", "GET", "1", "", ""],
    ["SET 1", "DEL; SET 2", "", "GET", "1", "2", "2"],
    ["SET 1", "PEXPIRE 1", "", "GET", "1", "", ""],
    ["SET 1", "SET 2 EXAT 9999999999", "", "EXPIRETIME", "1", "9999999999", "9999999999"],
    ["SET 1", "SET 2", "SET 3", "GET", "1", "3", "3"],
    ["SET 1", "SET 2", "DEL", "GET", "1", "", ""],
    ["HSET a 1 b 1", "HSET a 2 c 2; HDEL b", "", "HGETALL", "a 1 b 1", "a 2 c 2", "a 1"],
    ["HSET a 1 b 1", "HDEL b; HSET a 2 b 2", "", "HGETALL", "a 1 b 1", "a 2 b 2", "a 1 b 2"],
    ["HSET a 1 b 1", "HSET a 2; HPEXPIRE 1 FIELDS 1 b", "", "HGETALL", "a 1 b 1", "a 2", "a 1"],
    ["HSET a 1 b 1", "HSET a 2", "HDEL b", "HGETALL", "a 1 b 1", "a 2", "a 1|a 2"],
    ["SADD a", "SADD b", "SADD b", "SISMEMBER b", "a", "1", "1"],
    ["ZADD 1 a", "ZADD 2 a", "ZADD 2 a", "ZSCORE a", "a", "2", "2"],
    ["SET 1", "SETBIT 6 1", "SETBIT 6 1", "GET", "1", "3", "3"],
    ["SADD a b", "SREM a b; SADD a c", "", "SMISMEMBER a b c", "a b", "1 0 1", "1 0 0"],
    [
        "ZADD 1 a 2 b 3 c",
        "ZREMRANGEBYSCORE 0 1; ZREM b; ZADD 4 c 5 d",
        "",
        "ZRANGE 0 -1 WITHSCORES",
        "a b c",
        "c 4 d 5",
        "c 3",
    ],
    ["SET 1", "PEXPIRE 1; SET 2", "", "GET", "1", "2", "2"],
    ["HSET a 1 b 1", "HPEXPIRE 1 FIELDS 1 b; SET 2", "", "HGETALL", "a 1 b 1", "", "a 1"],
    [
        "HSET a 1 b 1",
        "HPEXPIRE 1 FIELDS 1 b; HSET a 2 b 2",
        "",
        "HGETALL",
        "a 1 b 1",
        "a 2 b 2",
        "a 1 b 2",
    ],
    ["HSET a 1", "HSET $x b 2; COPY $x $ REPLACE", "", "HGETALL", "a 1", "b 2", "a 1"],
    ["SADD a b", "SADD $x c; SUNIONSTORE $ $x", "", "SMISMEMBER a b c", "a b", "0 0 1", "1 1 0"],
    ["RPUSH a b", "LTRIM 1 1; LSET 0 c", "", "LRANGE 0 -1", "a b", "c", "c"],
    ["RPUSH a b", "LSET 0 c; RPUSH a", "", "LRANGE 0 -1", "a b", "c b a", "a b"],
    ["SET $x 1", "RENAME $x $", "", "GET", "", "1", "1"],
    ["SADD $x a; SADD b", "SMOVE $x $ a", "", "SISMEMBER a", "b", "1", "1"],
    ["RPUSH a b c", "LPOP; LTRIM 1 -1; RPUSH d", "", "LRANGE 0 -1", "a b c", "c d", "c d"],
    // Its key is a prefix of no other, because it has the highest index.
    ["SET 1; DROP", "SET 2", "", "GET", "", "2", ""],
];

struct KeyClient {
    client: Client,
    tag: u64,
    key: String,
    case: [&'static str; 7],
}

fn format_reply(reply: &Reply) -> String {
    match reply {
        Reply::Null | Reply::Error(_) => String::new(),
        Reply::Integer(number) => number.to_string(),
        Reply::Text(text) => text.clone(),
        Reply::Array(replies) => Vec::from_iter(replies.iter().map(format_reply)).join(" "),
    }
}

fn format_record(record: &Record) -> String {
    let mut elements = list_elements(record.view()).expect("a stored record is well-formed");
    elements.sort();
    let words =
        elements.iter().flat_map(|each| [each.name, each.value]).filter(|word| !word.is_empty());
    let string = (record.get_kind() == RecordKind::String).then(|| record.get_value());
    Vec::from_iter(words.chain(string).map(String::from_utf8_lossy)).join(" ")
}

impl KeyClient {
    /// Returns `None` if the outcome is unknown.
    async fn send_command(&mut self, command: &str) -> Option<Reply> {
        let (name, operands) = command.split_once(' ').unwrap_or((command, ""));
        let command = match command.contains('$') {
            true => command.replace('$', &self.key),
            false => format!("{name} {} {operands}", self.key),
        };
        let mut reply = self.client.send_command(self.tag, command.trim()).await?;
        if reply.is_redirect() {
            reply = self.client.send_command(self.tag, command.trim()).await?;
        }
        Some(reply).filter(|reply| !matches!(reply, Reply::Error(_)))
    }

    async fn run_commands(mut self, column: usize) -> Option<Self> {
        for command in self.case[column].split_terminator("; ") {
            if command == "DROP" {
                let tool = Tool::new(&self.client.world);
                let drop = tool.admin.drop_prefix(&tool, self.key.as_bytes());
                timeout(TOOL_TIMEOUT, drop).await.ok()?.ok()?;
            } else {
                self.send_command(command).await?;
            }
        }
        Some(self)
    }

    fn check_content(&self, actual: &str, expected: &[&str], subject: &str) {
        if expected.iter().flat_map(|each| each.split('|')).all(|each| each != actual) {
            let message = format!("{subject} has {actual:?} for {} of {:?}", self.key, self.case);
            self.client.world.failures.report(Check::History, message);
        }
    }

    async fn check_key(mut self, is_restored: bool) {
        if let Some(reply) = self.send_command(self.case[3]).await {
            self.check_content(
                &format_reply(&reply),
                &self.case[5 + usize::from(is_restored)..],
                "the cluster",
            );
        }
    }
}

/// Returns the clients whose commands in `column` were all acknowledged.
async fn run_column(clients: Vec<KeyClient>, column: usize) -> Vec<KeyClient> {
    let runs = Vec::from_iter(clients.into_iter().map(|client| client.run_commands(column)));
    join_all(runs).await.into_iter().flatten().collect()
}

pub async fn run_rounds(world: Arc<World>, stop: CancellationToken) {
    while !stop.is_cancelled() {
        run_round(&world).await;
        sleep(world.create_random().draw_duration(10, 200)).await;
    }
}

/// Returns whether the restore finished.
pub async fn run_round(world: &Arc<World>) -> bool {
    let (prefix, mut random) = (format!("s{}:", world.take_timestamp_us()), world.create_random());
    let has_exact_clocks = world.parameters.clock_mode == ClockMode::Exact;
    // A drop flushes, which would hide a snapshot that does not.
    let has_drop = random.draw_flag(0.5);
    let cases = (CASES.iter().filter(|case| has_exact_clocks || !case[1].contains("PEXPIRE")))
        .filter(|case| has_drop || !case[0].contains("DROP"));
    let clients = Vec::from_iter(cases.enumerate().map(|(index, case)| {
        let (mut client, tag) = (Client::new(world), random.draw(0..world.parameters.tag_count));
        client.timeout = Duration::from_secs(2);
        KeyClient { client, tag, key: format!("{prefix}{{t{tag}}}{index}"), case: *case }
    }));
    let clients = run_column(clients, 0).await;
    if random.draw_flag(0.3) {
        let _ = timeout(random.draw_duration(10, 500), Tool::new(world).create_snapshot()).await;
    }
    let tool = Tool::new(world);
    let Ok(Ok(snapshot_id)) = timeout(TOOL_TIMEOUT, tool.create_snapshot()).await else {
        return false;
    };
    let clients = run_column(clients, 1).await;
    sleep(random.draw_duration(20, 500)).await;

    let options =
        RestoreOptions { snapshot_id, prefix: prefix.clone().into(), ..Default::default() };
    if random.draw_flag(0.5) {
        let tool = Tool::new(world);
        if timeout(random.draw_duration(30, 1500), tool.admin.apply_restore(&options, &tool))
            .await
            .is_err()
        {
            record_probe("simulation.restore_killed");
        }
    }
    let restore = async {
        let result = timeout(TOOL_TIMEOUT, tool.admin.apply_restore(&options, &tool)).await;
        tracing::info!(?result, "the restore ended");
        tool.has_begun.cancel();
        matches!(result, Ok(Ok(_)))
    };
    let write_concurrently = async {
        tool.has_begun.cancelled().await;
        run_column(clients, 2).await
    };
    let (is_restored, clients) = tokio::join!(biased; restore, write_concurrently);
    if is_restored {
        record_probe("simulation.restore_finished");
    }
    let _ = timeout(TOOL_TIMEOUT, check_snapshot(world, &clients, snapshot_id, &prefix)).await;
    join_all(Vec::from_iter(clients.into_iter().map(|client| client.check_key(is_restored)))).await;
    let _ = timeout(TOOL_TIMEOUT, tool.admin.delete_snapshot(&tool, snapshot_id)).await;
    is_restored
}

async fn check_snapshot(world: &Arc<World>, clients: &[KeyClient], id: u64, prefix: &str) {
    let tool = Tool::new(world);
    let Ok(records) = tool.read_snapshot(id).await else { return };
    for client in clients {
        let content = records.get(&client.key).map(format_record).unwrap_or_default();
        client.check_content(&content, &client.case[4..5], "the snapshot");
    }
    let Ok(summary) = tool.export_snapshot(id, prefix).await else { return };
    record_probe("simulation.snapshot_exported");
    let key_count = records.keys().filter(|key| key.starts_with(prefix)).count() as u64;
    let erased_count = clients.iter().filter(|client| client.case[1] == "ERASE").count() as u64;
    if summary.key_count + summary.erased_key_count != key_count
        || summary.erased_key_count < erased_count
    {
        let message =
            format!("an export has {} of the snapshot's {key_count} keys", summary.key_count);
        world.failures.report(Check::History, message);
    }
}
