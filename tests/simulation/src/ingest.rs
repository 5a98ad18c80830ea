//! Runs bulk ingests beside reads and writes of their keys. Each round has new keys, and each key
//! has one client, which therefore knows the replies that it may get.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_engine::{CommitRequest, IngestBuilder, IngestError, IngestTarget};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{Expiry, NamespaceId, ObjectInfo, Record, RecordKind, get_slot};
use tierkv_runtime::MemoryPool;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{
    Backend, BackendError, Condition, ListPage, ListStart, MemoryBackend, Object, ObjectMetadata,
    RangeReply, Store, Upload,
};
use tierkv_tree::TreeContext;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::monitor::BucketMonitor;
use crate::resp::Reply;
use crate::world::World;

const OLD_VALUE: u64 = 100;
pub const INGESTED_VALUE: u64 = 500;
const KEY_COUNT: usize = 8;
const MAX_ATTEMPT_COUNT: usize = 30;

/// The builder's connection to the bucket. It has the store faults of one machine.
struct BuilderBackend {
    client: MemoryBackend,
    monitor: Arc<BucketMonitor>,
}

#[async_trait]
impl Backend for BuilderBackend {
    async fn get(&self, key: &str) -> Result<Object, BackendError> {
        self.client.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<RangeReply, BackendError> {
        self.client.get_range(key, range).await
    }

    async fn head(&self, key: &str) -> Result<ObjectMetadata, BackendError> {
        self.client.head(key).await
    }

    async fn put(
        &self,
        key: &str,
        upload: &Upload,
        condition: &Condition,
    ) -> Result<ObjectMetadata, BackendError> {
        self.monitor.record_upload(key, &upload.bytes, false);
        self.client.put(key, upload, condition).await
    }

    async fn list(&self, prefix: &str, start: &ListStart) -> Result<ListPage, BackendError> {
        self.client.list(prefix, start).await
    }

    async fn delete(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        self.client.delete(keys).await
    }

    fn get_clock_sample(&self) -> Option<tierkv_store::ClockSample> {
        self.client.get_clock_sample()
    }
}

pub(crate) fn create_tool_store(world: &World, client: MemoryBackend) -> Store {
    let backend = BuilderBackend { client, monitor: world.monitor.clone() };
    Store::new(world.env.clone(), Arc::new(backend), world.parameters.node.store.clone())
}

/// What happens to a key, apart from its ingest.
#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Read,
    DeleteBeforeBegin,
    DeleteAfterBegin,
    Increment,
    Watch,
}

#[derive(Default)]
struct Round {
    tag: u64,
    commit_sent: CancellationToken,
    /// Some reply has shown the ingest, so every later request must see it.
    is_visible: AtomicBool,
    finished: CancellationToken,
}

struct KeyClient {
    client: Client,
    round: Arc<Round>,
    key: String,
    operation: Operation,
    old_value: Option<u64>,
    /// The value once the ingest can no longer change it.
    final_value: Option<Option<u64>>,
}

fn parse_value(reply: &Reply) -> Option<Option<u64>> {
    match reply {
        Reply::Null => Some(None),
        Reply::Text(text) => Some(Some(text.parse().expect("every value is a number"))),
        _ => None,
    }
}

impl KeyClient {
    /// Returns `None` if the outcome is unknown.
    async fn send_write(&mut self, name: &str, operands: &str) -> Option<Reply> {
        let command = format!("{name} {}{operands}", self.key);
        let reply = self.client.send_command(self.round.tag, &command).await;
        reply.filter(|reply| !matches!(reply, Reply::Error(_)))
    }

    async fn delete_key(&mut self) -> Option<()> {
        let deletions = [("DEL", ""), ("GETDEL", ""), ("ERASE", ""), ("PEXPIREAT", " 1")];
        let (name, operands) = self.client.random.choose(&deletions);
        self.send_write(name, operands).await?;
        self.final_value = Some(None);
        Some(())
    }

    /// Runs the writes that precede the BEGIN. Returns `None` if the key's state is unknown.
    async fn prepare_key(mut self) -> Option<Self> {
        // A redirect of this read finds the owner.
        self.client.send_command(self.round.tag, &format!("GET {}", self.key)).await;
        if let Some(value) = self.old_value {
            self.send_write("SET", &format!(" {value}")).await?;
        }
        if self.operation == Operation::DeleteBeforeBegin {
            self.delete_key().await?;
        }
        Some(self)
    }

    fn ensure_condition(&self, is_true: bool, problem: &str) {
        if !is_true {
            self.client.world.failures.report(Check::History, format!("{}: {problem}", self.key));
        }
    }

    /// Checks a `value` that a request saw. `was_visible` is the round's flag from before it was sent.
    fn check_value(&self, value: Option<u64>, was_visible: bool) {
        if let Some(final_value) = self.final_value {
            self.ensure_condition(
                value == final_value,
                "an ingest replaced a later write or delete",
            );
        } else if value == Some(INGESTED_VALUE) {
            record_probe("simulation.ingested_row_read");
            self.ensure_condition(
                self.round.commit_sent.is_cancelled(),
                "an uncommitted row is visible",
            );
            self.round.is_visible.store(true, Relaxed);
        } else {
            self.ensure_condition(
                value == self.old_value && !was_visible,
                "a row that an ingest replaced was used",
            );
        }
    }

    async fn read_key(&mut self) {
        let (world, was_visible) = (&self.client.world, self.round.is_visible.load(Relaxed));
        if world.parameters.has_replicas
            && let Some(reply) =
                crate::replica_reads::read_from_replica(world, &format!("GET {}", self.key)).await
            && let Some(value) = parse_value(&reply)
        {
            self.check_value(value, was_visible);
        }
        let was_visible = self.round.is_visible.load(Relaxed);
        let reply = self.client.send_command(self.round.tag, &format!("GET {}", self.key)).await;
        if let Some(value) = reply.as_ref().and_then(parse_value) {
            self.check_value(value, was_visible);
        }
    }

    /// A second connection reads the key while the increment waits for its commit.
    async fn increment_key(&mut self) -> Option<()> {
        let (mut reader, command) = (Client::new(&self.client.world), format!("GET {}", self.key));
        let (tag, was_visible) = (self.round.tag, self.round.is_visible.load(Relaxed));
        let mut has_read_ingested_row = false;
        let reads = async {
            loop {
                let value = reader.send_command(tag, &command).await.as_ref().and_then(parse_value);
                has_read_ingested_row |= value == Some(Some(INGESTED_VALUE));
                sleep(reader.random.draw_duration(3, 30)).await;
            }
        };
        let reply = tokio::select! { biased; reply = self.send_write("INCR", "") => reply, reply = reads => reply };
        let Some(Reply::Integer(value)) = reply else { return None };
        self.check_value((value > 1).then(|| value - 1), was_visible);
        self.ensure_condition(
            value > INGESTED_VALUE || !has_read_ingested_row,
            "an increment ignored a visible ingest",
        );
        self.final_value = Some(Some(value));
        Some(())
    }

    async fn watch_key(&mut self) -> Option<()> {
        let (process, read) =
            (self.client.choose_process(self.round.tag)?, format!("GET {}", self.key));
        let commands = [format!("WATCH {}", self.key), read.clone()];
        let replies = self.client.send_commands(&process, &commands).await?;
        let [(Reply::Text(_), _), (reply, _)] = &replies[..] else { return None };
        let watched_value = parse_value(reply)?;
        self.round.finished.cancelled().await;
        let commands = ["MULTI".into(), read, "EXEC".into()];
        if let (Reply::Array(results), _) =
            self.client.send_commands(&process, &commands).await?.pop()?
        {
            self.ensure_condition(
                parse_value(&results[0])? == watched_value,
                "an ingest did not fail a WATCH",
            );
        }
        Some(())
    }

    /// Runs from the reply to the BEGIN until the round ends, or until a write's outcome is unknown.
    async fn run_operation(mut self) -> Option<()> {
        if self.operation == Operation::Watch {
            return self.watch_key().await;
        } else if self.client.random.draw_flag(0.3) {
            self.read_key().await;
        }
        if self.client.random.draw_flag(if self.operation == Operation::Increment {
            0.9
        } else {
            0.5
        }) {
            self.round.finished.run_until_cancelled(self.round.commit_sent.cancelled()).await;
            sleep(Duration::from_millis(self.client.random.draw(0..300))).await;
        }
        match self.operation {
            Operation::DeleteAfterBegin => self.delete_key().await?,
            Operation::Increment => self.increment_key().await?,
            _ => {}
        }
        while !self.round.finished.is_cancelled() {
            self.read_key().await;
            sleep(self.client.random.draw_duration(20, 400)).await;
        }
        self.read_key().await;
        Some(())
    }
}

pub struct IngestClient {
    client: Client,
    context: Arc<TreeContext>,
}

impl IngestClient {
    pub fn new(world: &Arc<World>) -> Self {
        let (mut client, env, config) = (Client::new(world), &world.env, &world.parameters.node);
        client.timeout = client.random.draw_duration(300, 3000);
        let link = &world.machines[client.random.draw(0..world.machines.len())].link;
        let store = create_tool_store(world, link.client.clone());
        let (cache, memory) = (MetadataCache::new(env, 0), MemoryPool::new(1 << 30));
        let context = TreeContext::new(
            env.clone(),
            store,
            cache,
            DiskCache::disabled(),
            memory,
            config.tree.clone(),
        );
        Self { client, context }
    }

    pub async fn run_until_stopped(mut self, stop: CancellationToken) {
        while !stop.is_cancelled() {
            self.run_round().await;
            sleep(self.client.random.draw_duration(10, 200)).await;
        }
    }

    async fn run_round(&mut self) {
        let world = self.client.world.clone();
        let (job_id, source_ms) = (world.take_timestamp_us(), world.env.get_unix_ms());
        let tag = self.client.random.draw(0..world.parameters.tag_count);
        let round = Arc::new(Round { tag, ..Round::default() });
        let keys =
            Vec::from_iter((0..KEY_COUNT).map(|index| format!("{{t{tag}}}b{job_id}-{index}")));
        let namespace = world.record.get_slot_map().get_namespace(get_slot(keys[0].as_bytes()));
        let preparations = keys.iter().map(|key| self.create_key_client(&round, key).prepare_key());
        let key_clients = join_all(Vec::from_iter(preparations)).await;
        let Some((target, remaining_time)) =
            self.begin_ingest(tag, namespace, job_id, source_ms).await
        else {
            return;
        };
        let operations = key_clients.into_iter().flatten().map(KeyClient::run_operation);
        let tasks = Vec::from_iter(operations.map(|operation| world.spawn(operation)));
        let mut is_committed = false;
        match timeout(remaining_time, self.build_run(target, &keys)).await {
            Ok(Ok(request)) if self.client.random.draw_flag(0.9) => {
                sleep(self.client.random.draw_duration(1, 2000).min(remaining_time / 8)).await;
                round.commit_sent.cancel();
                is_committed = self.commit_ingest(tag, namespace, request).await;
            }
            Ok(Err(IngestError::Invalid(cause))) => world.failures.report(Check::Reply, cause),
            _ => {}
        }
        if is_committed {
            round.is_visible.store(true, Relaxed);
        } else {
            self.send_step(tag, format!("ABORT {namespace} {}", target.ingest_id)).await;
        }
        // A fault that follows the commit must not undo it.
        sleep(self.client.random.draw_duration(1, 2000)).await;
        round.finished.cancel();
        join_all(tasks).await;
    }

    fn create_key_client(&mut self, round: &Arc<Round>, key: &str) -> KeyClient {
        use Operation::*;
        let mut client = Client::new(&self.client.world);
        client.timeout = Duration::from_secs(2);
        // Another client's FLUSHALL can remove any value.
        let operation =
            client.random.choose(match client.world.parameters.node.server.allow_flush {
                true => &[DeleteBeforeBegin, DeleteAfterBegin],
                false => {
                    &[Read, Read, DeleteBeforeBegin, DeleteAfterBegin, Increment, Increment, Watch]
                }
            });
        let old_value = client.random.draw_flag(0.6).then_some(OLD_VALUE);
        KeyClient {
            client,
            round: round.clone(),
            key: key.into(),
            operation,
            old_value,
            final_value: None,
        }
    }

    /// Repeats a step of `TIERKV INGEST` until it has a result or is refused for good.
    async fn send_step(&mut self, tag: u64, step: String) -> Option<(String, u64, u64)> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            match self.client.send_command(tag, &format!("TIERKV INGEST {step}")).await {
                Some(Reply::Array(reply)) => match &reply[..] {
                    [Reply::Text(state), ..] if state == "verifying" => {}
                    [Reply::Text(state), Reply::Integer(first), Reply::Integer(second)] => {
                        return Some((state.clone(), *first, *second));
                    }
                    _ => panic!("TIERKV INGEST returned {reply:?}"),
                },
                Some(Reply::Error(error))
                    if error.starts_with("ERR") || error.starts_with("LOST") =>
                {
                    // The builder is correct, so only the store can make its run seem invalid.
                    if error.contains("invalid") && !error.contains("/table/") {
                        self.client.world.failures.report(Check::Reply, error);
                    }
                    return None;
                }
                _ => sleep(self.client.random.draw_duration(5, 300)).await,
            }
        }
        None
    }

    pub async fn begin_ingest(
        &mut self,
        tag: u64,
        namespace: NamespaceId,
        job_id: u64,
        source_ms: u64,
    ) -> Option<(IngestTarget, Duration)> {
        let (state, ingest_id, remaining_ms) =
            self.send_step(tag, format!("BEGIN {namespace} {job_id} {source_ms}")).await?;
        if state == "busy" {
            self.send_step(tag, format!("ABORT {namespace} {ingest_id}")).await;
            return None;
        }
        assert_eq!(state, "open", "job {job_id} has sent no COMMIT");
        Some((IngestTarget { namespace, job_id, ingest_id }, Duration::from_millis(remaining_ms)))
    }

    pub async fn build_run(
        &self,
        target: IngestTarget,
        keys: &[String],
    ) -> Result<CommitRequest, IngestError> {
        let cluster = &self.client.world.record;
        let ledger_key = LedgerKey::from_secret(&cluster.secret);
        let mut builder =
            IngestBuilder::open(self.context.clone(), cluster, ledger_key, target, 500).await?;
        let mut keys =
            Vec::from_iter(keys.iter().map(|key| cluster.get_hasher().hash_key(key.as_bytes())));
        keys.sort();
        for key in keys {
            let record = Record::new(
                key,
                RecordKind::String,
                Expiry::NEVER,
                INGESTED_VALUE.to_string().as_bytes(),
            );
            builder.add_record(record.view()).await?;
        }
        Ok(builder.finish().await?.0)
    }

    pub async fn commit_ingest(
        &mut self,
        tag: u64,
        namespace: NamespaceId,
        request: CommitRequest,
    ) -> bool {
        let CommitRequest { job_id, index: ObjectInfo { id, length, checksum }, .. } = request;
        let step =
            format!("COMMIT {namespace} {job_id} {} {} {length} {checksum}", id.epoch, id.random);
        self.send_step(tag, step).await.is_some()
    }
}
