//! Listing and reading the keys of a Redis-protocol server or cluster.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use redis::{InfoDict, Value, from_redis_value};
use tierkv_format::{RecordKind, get_slot};

use super::collections::{parse_collection, plan_pipelines};
use super::reusable_connection::{REPLY_TIMEOUT, ReusableConnection};
use crate::Connection;
use crate::import::sender::{STALL_TIMEOUT, Sender};
use crate::slot_owners::{Connect, fetch_owners, is_transient};

pub const PIPELINE_KEY_COUNT: usize = 500;
pub const RETRY_DELAY: Duration = Duration::from_millis(250);

pub type Keys = BTreeSet<Vec<u8>>;

pub struct Server<'a> {
    connect: &'a Connect<'a>,
    /// The owner's address by first slot.
    owners: BTreeMap<u16, String>,
    has_field_expiry: bool,
    /// Otherwise a collection is [`Content::Unsupported`].
    pub reads_collections: bool,
}

impl<'a> Server<'a> {
    pub fn discover(address: &str, connect: &'a Connect<'a>) -> Result<Self> {
        let mut connection = connect(address, REPLY_TIMEOUT)?;
        let info: InfoDict = redis::cmd("INFO").arg("cluster").query(&mut connection)?;
        let owners = match info.get("cluster_enabled") {
            Some(1) => fetch_owners(connect, address)?,
            _ => [(0, address.to_owned())].into(),
        };
        let commands: Vec<Value> =
            redis::cmd("COMMAND").arg(&["INFO", "HPTTL"]).query(&mut connection)?;
        Ok(Self {
            connect,
            owners,
            has_field_expiry: commands != [Value::Nil],
            reads_collections: true,
        })
    }

    /// Returns the current owners, from the first known node that answers.
    pub fn rediscover(&self) -> Result<Self> {
        self.rediscover_from(self.list_nodes())
    }

    /// Returns the current owners, from the first of `nodes` that answers.
    pub fn rediscover_from<'n>(&self, nodes: impl IntoIterator<Item = &'n str>) -> Result<Self> {
        let mut results = nodes.into_iter().map(|node| Self::discover(node, self.connect));
        results.find_map(Result::ok).context("no node answers")
    }

    pub fn has_owners_of(&self, other: &Self) -> bool {
        self.owners == other.owners
    }

    pub fn list_nodes(&self) -> BTreeSet<&str> {
        self.owners.values().map(String::as_str).collect()
    }

    fn get_owner(&self, key: &[u8]) -> &str {
        self.owners.range(..=get_slot(key)).next_back().expect("slot 0 has an owner").1
    }

    pub fn group_by_node<'k>(&self, keys: &'k Keys) -> BTreeMap<&str, Vec<&'k [u8]>> {
        let mut keys_by_node: BTreeMap<&str, Vec<&[u8]>> = BTreeMap::new();
        for key in keys {
            keys_by_node.entry(self.get_owner(key)).or_default().push(key);
        }
        keys_by_node
    }

    pub fn connect(&self, node: &str) -> Result<Connection> {
        (self.connect)(node, REPLY_TIMEOUT)
    }

    /// Use it for a connection that can be idle, as it is while an import waits for its commit.
    pub fn connect_reusable(&self, node: &str) -> Result<ReusableConnection<'a>> {
        ReusableConnection::open(self.connect, node)
    }

    pub fn create_sender(&self) -> Result<Sender<'a>> {
        self.run_on_any_node(|node| Sender::new(node, self.connect)).map_err(|error| {
            match is_transient(&error) {
                true => error.context("no node of the cluster answers"),
                false => error.context("--address must be a cluster port of tierkv"),
            }
        })
    }

    /// Calls `run` with each node in rotation, until it returns no transient error or times out.
    fn run_on_any_node<T>(&self, mut run: impl FnMut(&str) -> Result<T>) -> Result<T> {
        let mut nodes = Vec::from_iter(self.list_nodes()).into_iter().cycle();
        run_with_retries(|| run(nodes.next().expect("slot 0 has an owner")))
    }
}

/// Repeats `run` after transient errors, for up to [`STALL_TIMEOUT`].
pub fn run_with_retries<T>(mut run: impl FnMut() -> Result<T>) -> Result<T> {
    let start_time = Instant::now();
    loop {
        match run() {
            Err(error) if is_transient(&error) && start_time.elapsed() < STALL_TIMEOUT => {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
}

/// Returns the next cursor, and the keys of the page that start with `prefix`.
pub fn fetch_scan_page(
    connection: &mut Connection,
    cursor: u64,
    prefix: &str,
) -> Result<(u64, Vec<Vec<u8>>)> {
    let pattern = Vec::from_iter(prefix.bytes().flat_map(|byte| [b'\\', byte]).chain([b'*']));
    Ok(redis::cmd("SCAN")
        .arg((cursor, "MATCH", pattern, "COUNT", PIPELINE_KEY_COUNT))
        .query(connection)?)
}

/// A SCAN of one node of the source. It can repeat keys.
pub struct KeyScan<'a> {
    connection: ReusableConnection<'a>,
    prefix: &'a str,
    /// `None` once the scan has finished.
    cursor: Option<u64>,
}

impl<'a> KeyScan<'a> {
    pub fn new(connection: ReusableConnection<'a>, prefix: &'a str) -> Self {
        Self { connection, prefix, cursor: Some(0) }
    }

    pub fn is_finished(&self) -> bool {
        self.cursor.is_none()
    }

    /// Returns the matches among about `count` further keys, which may be none.
    pub fn take_keys(&mut self, count: usize) -> Result<Keys> {
        let mut keys = Keys::new();
        for _ in 0..count.div_ceil(PIPELINE_KEY_COUNT) {
            let Some(cursor) = self.cursor.filter(|_| keys.len() < count) else { break };
            let (cursor, page) =
                fetch_scan_page(self.connection.get_connection()?, cursor, self.prefix)?;
            self.cursor = (cursor != 0).then_some(cursor);
            keys.extend(page);
        }
        Ok(keys)
    }
}

#[derive(PartialEq)]
pub enum Content {
    Absent,
    String(Vec<u8>),
    /// Holds the fields and values in the order of HGETALL.
    Hash(Vec<(Vec<u8>, Vec<u8>)>),
    /// Holds the encoded value.
    Collection(RecordKind, Vec<u8>),
    /// Holds the name of the type.
    Unsupported(String),
}

/// TTLs are relative, so that the clocks of the two sides need not agree.
pub struct Row {
    pub content: Content,
    pub ttl_ms: Option<u64>,
    /// One for each field of a hash.
    pub field_ttls_ms: Vec<Option<u64>>,
    /// The TTLs were read after this time.
    pub request_time: Instant,
    /// When the server created the replies with `ttl_ms` and `field_ttls_ms`. They count from then,
    /// however late their arrival and the import are.
    pub reply_time: Instant,
    pub field_reply_time: Instant,
}

fn parse_ttl(reply: Value) -> Result<Option<u64>> {
    Ok(from_redis_value::<i64>(reply)?.try_into().ok())
}

/// Dates the replies of a pipeline, each of which arrives only after all earlier ones.
struct ServerClock {
    /// `None` if the server refuses TIME.
    server_time: Option<Duration>,
    arrival_time: Instant,
}

fn receive_server_time(connection: &mut Connection) -> Result<Option<Duration>> {
    let time = from_redis_value::<(u64, u64)>(connection.recv_response()?).ok();
    Ok(time.map(|(seconds, microseconds)| {
        Duration::from_secs(seconds) + Duration::from_micros(microseconds)
    }))
}

impl ServerClock {
    fn fetch(connection: &mut Connection) -> Result<Self> {
        connection.send_packed_command(&redis::cmd("TIME").get_packed_command())?;
        Ok(Self { server_time: receive_server_time(connection)?, arrival_time: Instant::now() })
    }

    /// Receives the reply to TIME, and returns an upper bound on the time at which that command ran.
    fn receive_time(&self, connection: &mut Connection) -> Result<Instant> {
        let times = receive_server_time(connection)?.zip(self.server_time);
        let elapsed = times.and_then(|(later, earlier)| later.checked_sub(earlier));
        Ok(self.arrival_time + elapsed.unwrap_or(Duration::MAX).min(self.arrival_time.elapsed()))
    }
}

pub struct RowReader<'a> {
    server: &'a Server<'a>,
    connections: BTreeMap<&'a str, ReusableConnection<'a>>,
}

impl<'a> RowReader<'a> {
    pub fn new(server: &'a Server<'a>) -> Self {
        Self { server, connections: BTreeMap::new() }
    }

    fn run_pipelines(
        &mut self,
        keys: &Keys,
        mut run: impl FnMut(&mut Connection, &[&[u8]]) -> Result<()>,
    ) -> Result<()> {
        for (node, keys) in self.server.group_by_node(keys) {
            let connection = match self.connections.entry(node) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.server.connect_reusable(node)?),
            };
            keys.chunks(PIPELINE_KEY_COUNT)
                .try_for_each(|keys| run(connection.get_connection()?, keys))?;
        }
        Ok(())
    }

    pub fn select_absent_keys(&mut self, keys: &Keys) -> Result<Keys> {
        let mut absent_keys = BTreeSet::new();
        self.run_pipelines(keys, |connection, keys| {
            let mut pipeline = redis::pipe();
            for key in keys {
                pipeline.cmd("EXISTS").arg(key);
            }
            let replies = keys.iter().zip(pipeline.query::<Vec<bool>>(connection)?);
            absent_keys.extend(replies.filter(|(_, exists)| !exists).map(|(key, _)| key.to_vec()));
            Ok(())
        })?;
        Ok(absent_keys)
    }

    /// Calls `visit` for each key, in any order. A redirect is an error, as is any other refusal.
    pub fn read_rows(
        &mut self,
        keys: &Keys,
        mut visit: impl FnMut(&[u8], Row) -> Result<()>,
    ) -> Result<()> {
        let Server { has_field_expiry, reads_collections, .. } = *self.server;
        self.run_pipelines(keys, |connection, keys| {
            let clock = ServerClock::fetch(connection)?;
            let mut rows = read_contents(connection, keys, &clock, &READS[..2])?;
            if reads_collections {
                for indexes in plan_pipelines(connection, keys, &mut rows)? {
                    // A key may have any type by now.
                    let keys = Vec::from_iter(indexes.iter().map(|index| keys[*index]));
                    let collections = read_contents(connection, &keys, &clock, &READS)?;
                    indexes.into_iter().zip(collections).for_each(|(index, row)| rows[index] = row);
                }
            }
            if has_field_expiry {
                read_field_ttls(connection, keys, &clock, &mut rows)?;
            }
            keys.iter().zip(rows).try_for_each(|(key, row)| visit(key, row))
        })
    }
}

/// A type, the command that reads its whole value, and the arguments after the key.
type Read = (RecordKind, &'static str, &'static [&'static str]);
const READS: [Read; 5] = [
    (RecordKind::String, "GET", &[]),
    (RecordKind::Hash, "HGETALL", &[]),
    (RecordKind::SortedSet, "ZRANGE", &["0", "-1", "WITHSCORES"]),
    (RecordKind::Set, "SMEMBERS", &[]),
    (RecordKind::List, "LRANGE", &["0", "-1"]),
];

/// Reads each key in one transaction. A type that `reads` lacks is [`Content::Unsupported`].
fn read_contents(
    connection: &mut Connection,
    keys: &[&[u8]],
    clock: &ServerClock,
    reads: &[Read],
) -> Result<Vec<Row>> {
    let (mut pipeline, request_time) = (redis::pipe(), Instant::now());
    for key in keys {
        pipeline.cmd("MULTI");
        for (_, command, arguments) in reads {
            pipeline.cmd(command).arg(key).arg(arguments);
        }
        pipeline.cmd("TYPE").arg(key).cmd("PTTL").arg(key).cmd("EXEC").cmd("TIME");
    }
    connection.send_packed_command(&pipeline.get_packed_pipeline())?;
    let command_count = reads.len() + 2;
    let receive_row = |_| {
        for _ in 0..=command_count {
            connection.recv_response()?.extract_error()?;
        }
        // The array holds WRONGTYPE for the commands of the other types.
        let mut replies = match connection.recv_response()? {
            Value::Array(replies) => replies,
            other => other.extract_error().map(|_| Vec::new())?,
        };
        ensure!(replies.len() == command_count, "EXEC did not return a reply for each command");
        let ttl = replies.remove(reads.len() + 1);
        let name: String = from_redis_value(replies.remove(reads.len()).extract_error()?)?;
        let mut replies = reads.iter().map(|(kind, ..)| *kind).zip(replies);
        let content = match replies.find(|(kind, _)| kind.get_type_name() == Some(&name)) {
            None if name == "none" => Content::Absent,
            None => Content::Unsupported(name),
            Some((RecordKind::String, reply)) => {
                Content::String(from_redis_value(reply.extract_error()?)?)
            }
            Some((RecordKind::Hash, reply)) => {
                Content::Hash(from_redis_value(reply.extract_error()?)?)
            }
            Some((kind, reply)) => parse_collection(kind, reply)?,
        };
        let field_count = if let Content::Hash(fields) = &content { fields.len() } else { 0 };
        Ok(Row {
            content,
            ttl_ms: parse_ttl(ttl)?,
            field_ttls_ms: vec![None; field_count],
            request_time,
            reply_time: clock.receive_time(connection)?,
            field_reply_time: request_time,
        })
    };
    keys.iter().map(receive_row).collect()
}

fn read_field_ttls(
    connection: &mut Connection,
    keys: &[&[u8]],
    clock: &ServerClock,
    rows: &mut [Row],
) -> Result<()> {
    let mut pipeline = redis::pipe();
    for (key, row) in keys.iter().zip(&*rows) {
        if let Content::Hash(fields) = &row.content
            && !fields.is_empty()
        {
            pipeline.cmd("HPTTL").arg((
                key,
                "FIELDS",
                fields.len(),
                Vec::from_iter(fields.iter().map(|(field, _)| field)),
            ));
            pipeline.cmd("TIME");
        }
    }
    if !pipeline.is_empty() {
        connection.send_packed_command(&pipeline.get_packed_pipeline())?;
    }
    for row in rows.iter_mut().filter(|row| !row.field_ttls_ms.is_empty()) {
        row.field_ttls_ms = parse_field_ttls(connection.recv_response()?, row.field_ttls_ms.len())?;
        row.field_reply_time = clock.receive_time(connection)?;
    }
    Ok(())
}

/// A field that has vanished since its value was read gets a TTL of 0, and so does not become permanent.
fn parse_field_ttls(reply: Value, field_count: usize) -> Result<Vec<Option<u64>>> {
    const NO_SUCH_FIELD: i64 = -2;
    let mut replies: Vec<i64> = match reply.extract_error() {
        Err(error) if error.code() == Some("WRONGTYPE") => Vec::new(),
        reply => from_redis_value(reply?)?,
    };
    replies.resize(field_count, NO_SUCH_FIELD);
    let convert_ttl =
        |reply: i64| if reply == NO_SUCH_FIELD { Some(0) } else { reply.try_into().ok() };
    Ok(replies.into_iter().map(convert_ttl).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_of_a_hash_that_became_a_string_have_vanished() {
        let parse =
            |reply: &[u8]| parse_field_ttls(redis::parse_redis_value(reply).unwrap(), 2).ok();
        assert_eq!(parse(b"*2\r\n:-1\r\n:5\r\n"), Some(vec![None, Some(5)]));
        assert_eq!(parse(b"-WRONGTYPE wrong kind of value\r\n"), Some(vec![Some(0); 2]));
        assert_eq!(parse(b"-MOVED 1 host:1\r\n"), None);
    }
}
