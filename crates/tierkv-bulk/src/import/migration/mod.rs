//! Copying a live Redis or Valkey.
//!
//! One thread for each source node scans its keys and receives the names of those that change. It
//! reads each such key and imports its whole current state, so no command is replayed. A write that
//! races with a read is reported again, which makes the copy converge. See `journal/migration.md`.

mod changes;
mod collections;
mod comparison;
mod floor;
mod reusable_connection;
mod server;
mod target_scan;
mod topology;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tierkv_commands::{CommandError, MirroredDeletes};
use tierkv_format::hash::HashEntry;
use tierkv_format::{Feature, RecordKind};

use self::changes::{ChangeFeed, Removals};
pub use self::comparison::Comparison;
pub use self::floor::abort_migrations;
use self::server::{Content, KeyScan, Keys, PIPELINE_KEY_COUNT, Row, RowReader, Server};
use self::target_scan::TargetScan;
use self::topology::Topology;
use super::chunk::{ChunkBuilder, Mirror, WriteMode};
use super::options::parse_unix_ms;
use super::sender::{ClusterClock, Sender};
use super::state::ImportId;
use super::summary::ImportSummary;
use crate::slot_owners::{Connect, parse_features};
use crate::snapshot_file::SnapshotRow;

/// The scanned keys of one round, which waits for one commit.
const ROUND_KEY_COUNT: usize = 30_000;
/// The share of the cluster's keys that the whole source, or one of its nodes, may lack.
const MAX_REMOVAL_PERCENT: usize = 50;
const MAX_NODE_REMOVAL_PERCENT: usize = 75;
const TOPOLOGY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, clap::Args)]
pub struct MigrationOptions {
    /// Migrate only the keys that start with this text
    #[arg(long, default_value = "")]
    prefix: String,
    /// Continue although the cluster has such keys. Those that the source lacks are removed
    #[arg(long)]
    resume: bool,
    /// Resume even if that removes most of the cluster's keys
    #[arg(long, requires = "resume")]
    accept_removals: bool,
    /// The source has lost no write in a restart or failover, so copy the keys that it has deleted
    /// and written again
    #[arg(long, requires = "resume")]
    trust_source: bool,
    /// Copy the keys that ERASE removed in the cluster before this run, which undoes their erasure
    #[arg(long)]
    restore_erased: bool,
    /// Keys and fields that were deleted in the cluster since this time are not copied
    /// [default: every delete applies]
    #[arg(long = "source-time", value_name = "TIME", value_parser = parse_unix_ms)]
    source_time_ms: Option<u64>,
}

pub struct Migration<'a> {
    options: &'a MigrationOptions,
    source: Server<'a>,
    topology: Topology,
    target: Server<'a>,
    /// The nodes that the finished senders knew. All of `target` may have been replaced by then.
    later_nodes: Mutex<BTreeSet<String>>,
    /// The outcomes of all imported rows.
    summary: Mutex<ImportSummary>,
    run_id: u64,
    start_time: Instant,
    /// `start_time` by the first reading of the cluster's clock, from which later ones may drift.
    start_ms: OnceLock<u64>,
    /// This run may have missed a delete.
    needs_floor: AtomicBool,
}

impl<'a> Migration<'a> {
    /// `source` and `target` are the address of any node, and the way to connect.
    pub fn connect(
        options: &'a MigrationOptions,
        source: (&str, &'a Connect<'a>),
        target: (&str, &'a Connect<'a>),
    ) -> Result<Self> {
        let start_time = Instant::now();
        let mut source = Server::discover(source.0, source.1).context("cannot use the source")?;
        let topology = Topology::fetch(&source).context("cannot use the source")?;
        let (address, target) = (target.0, Server::discover(target.0, target.1)?);
        let info = redis::cmd("INFO").arg("server").query(&mut target.connect(address)?)?;
        source.reads_collections =
            parse_features(&info).is_some_and(|features| features.contains(Feature::Collections));
        Ok(Self {
            options,
            topology,
            source,
            later_nodes: Mutex::default(),
            summary: Mutex::default(),
            start_time,
            start_ms: OnceLock::new(),
            run_id: ImportId::new(0).get_tracked_job_id(),
            // Any row can hide a delete since the earlier run.
            needs_floor: options.resume.into(),
            target,
        })
    }

    /// Copies all keys, and then their changes until `is_stopping` is set. Every change that the
    /// source acknowledged before that is copied.
    pub fn copy_keys(&self, is_stopping: &AtomicBool) -> Result<()> {
        let prefix = &self.options.prefix;
        let (mut inputs, mut stale_key_senders) = (Vec::new(), BTreeMap::new());
        for node in self.source.list_nodes() {
            let (sender, stale_keys) = sync_channel(1);
            stale_key_senders.insert(node, sender);
            inputs.push((
                node,
                ChangeFeed::subscribe(self.source.connect(node)?, prefix)?,
                stale_keys,
            ));
        }
        if !self.options.accept_removals {
            self.check_target_keys(inputs.iter_mut().map(|(_, feed, _)| feed).collect())?;
        }
        self.topology.check_all_nodes(&self.source)?;
        for (node, feed, _) in &mut inputs {
            feed.enable_events(node, self.source.connect_reusable(node)?)?;
        }
        let owners = self.target.create_sender()?.owners;
        let result = floor::open_migration(&owners, self.run_id, prefix).and_then(|()| {
            self.copy_nodes(inputs, stale_key_senders, is_stopping)
                .context("the copy is incomplete; repeat the command with --resume")
        });
        // A failed run has not applied the last deletes of its source.
        let needs_floor = self.needs_floor.load(Ordering::SeqCst)
            || (result.is_err() && self.summary.lock().expect("no thread panics").row_count > 0);
        let close_result = (self.rediscover_target().and_then(|target| target.create_sender()))
            .and_then(|sender| floor::close_migration(&sender.owners, self.run_id, needs_floor))
            .context(
                "the migration may stay open, which refuses imports until --resume or --abort",
            );
        if let (Err(_), Err(close_error)) = (&result, &close_result) {
            eprintln!("warning: {close_error:#}");
        }
        result.and(close_result)
    }

    /// `inputs` holds each source node, its changes, and the receiver of its sender in `stale_key_senders`.
    fn copy_nodes(
        &self,
        inputs: Vec<(&str, ChangeFeed<'_>, Receiver<Keys>)>,
        stale_key_senders: BTreeMap<&str, SyncSender<Keys>>,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        let prefix = &self.options.prefix;
        let progress = ProgressBar::no_length()
            .with_style(ProgressStyle::with_template("{human_pos} keys and changes copied")?);
        let incomplete_count = AtomicUsize::new(inputs.len());
        let copy_node = |node: &str,
                         mut feed: ChangeFeed<'_>,
                         stale_keys: Receiver<Keys>,
                         mut sender: Sender<'_>|
         -> Result<()> {
            let mut scan = KeyScan::new(self.source.connect_reusable(node)?, prefix);
            let mut reader = RowReader::new(&self.source);
            let (mut connection, mut check_time) =
                (self.source.connect_reusable(node)?, Instant::now());
            let (mut is_scanned, mut is_complete) = (false, false);
            loop {
                let start_time = Instant::now();
                let is_last_round = is_stopping.load(Ordering::SeqCst);
                ensure!(!is_last_round || is_complete, StoppedEarly);
                if is_last_round || check_time.elapsed() >= TOPOLOGY_CHECK_INTERVAL {
                    self.topology.check_node(node, connection.get_connection()?)?;
                    feed.check_events()?;
                    check_time = Instant::now();
                }
                feed.is_last_round = is_last_round;
                let mut keys = feed.take_changed_keys()?;
                let is_completing = is_scanned && !is_complete;
                keys.extend(scan.take_keys(ROUND_KEY_COUNT)?);
                let reception = stale_keys.try_recv().map(|stale_keys| keys.extend(stale_keys));
                self.import_keys(node, &keys, &mut feed, &mut reader, &mut sender)?;
                progress.inc(keys.len() as u64);
                is_scanned = scan.is_finished() && reception == Err(TryRecvError::Disconnected);
                // A failed search sets `is_stopping` before it disconnects.
                if is_completing && !is_stopping.load(Ordering::SeqCst) {
                    is_complete = true;
                    if incomplete_count.fetch_sub(1, Ordering::SeqCst) == 1 {
                        progress.suspend(|| self.print_cutover_message());
                    }
                }
                if is_last_round {
                    return Ok(());
                }
                // A round that defers all of its keys waits for no commit either.
                std::thread::sleep(POLL_INTERVAL.saturating_sub(start_time.elapsed()));
            }
        };
        let stop_threads = |_: &anyhow::Error| is_stopping.store(true, Ordering::SeqCst);
        let results = std::thread::scope(|scope| {
            let search = scope
                .spawn(move || self.find_stale_keys(&stale_key_senders).inspect_err(stop_threads));
            let mut results = run_in_parallel(inputs, |(node, feed, stale_keys)| {
                let result = self.target.create_sender().and_then(|sender| {
                    let owners = sender.owners.clone();
                    let result = copy_node(node, feed, stale_keys, sender);
                    self.later_nodes
                        .lock()
                        .expect("no thread panics")
                        .extend(owners.list_addresses());
                    result
                });
                result.inspect_err(stop_threads).with_context(|| format!("cannot copy from {node}"))
            });
            results.push(search.join().expect("the search does not panic"));
            results
        });
        progress.finish_and_clear();
        // One failure stops the other threads, whose errors would hide it.
        let error = results
            .into_iter()
            .filter_map(Result::err)
            .min_by_key(|error| error.is::<StoppedEarly>());
        error.map_or(Ok(()), Err)
    }

    fn rediscover_target(&self) -> Result<Server<'a>> {
        let later_nodes = self.later_nodes.lock().expect("no thread panics");
        let mut nodes = self.target.list_nodes();
        nodes.extend(later_nodes.iter().map(String::as_str));
        self.target.rediscover_from(nodes)
    }

    /// Fails if the source has keys outside database 0, which the copy and the comparison would omit.
    pub fn refuse_other_databases(&self) -> Result<()> {
        for node in self.source.list_nodes() {
            let info: String =
                redis::cmd("INFO").arg("keyspace").query(&mut self.source.connect(node)?)?;
            let names = info.lines().filter_map(|line| Some(line.split_once(":keys=")?.0));
            let other_names = Vec::from_iter(names.filter(|name| *name != "db0"));
            ensure!(
                other_names.is_empty(),
                "{node} also has keys in {}; name the one database to migrate, as in redis://HOST:PORT/0",
                other_names.join(", ")
            );
        }
        Ok(())
    }

    /// Reads every key of both sides.
    pub fn compare_keys(&self) -> Result<Comparison> {
        let comparison = comparison::compare_servers(
            &self.source,
            &self.rediscover_target()?,
            &self.options.prefix,
        )?;
        self.topology.check_all_nodes(&self.source)?;
        Ok(comparison)
    }

    fn print_cutover_message(&self) {
        let ImportSummary { deleted_row_count, deleted_field_count, bad_row_count, .. } =
            *self.summary.lock().expect("no thread panics");
        let exceptions = match deleted_row_count + deleted_field_count + bad_row_count {
            0 => String::new(),
            _ => format!(
                ", except {deleted_row_count} rows and {deleted_field_count} fields that were deleted in the \
                 cluster (see --source-time), and {bad_row_count} rows of an unsupported type or size"
            ),
        };
        eprintln!(
            "All keys are copied{exceptions}; following changes. To cut over, stop the writers and press Ctrl-C."
        );
        if bad_row_count > 0 && !self.source.reads_collections {
            eprintln!(
                "Sorted sets, sets and lists are not enabled in this cluster's stored format, so none is copied."
            );
        }
        if self.options.resume
            && !self.options.trust_source
            && deleted_row_count + deleted_field_count > 0
        {
            eprintln!(
                "After a restart or failover of the source, the deletes that an earlier run followed \
                 apply too. If the source has lost no write, pass --trust-source."
            );
        }
    }

    /// Protects the cluster's keys from a wrong source, and from a source node that has restarted empty.
    /// `feeds` report a flush meanwhile. Their keys are discarded, because the copy starts later.
    fn check_target_keys(&self, feeds: Vec<&mut ChangeFeed<'_>>) -> Result<()> {
        let feeds = Mutex::new(feeds);
        // The cluster's keys in the slots of each source node, and those of them that it lacks.
        let counts = Mutex::new(BTreeMap::<&str, [usize; 2]>::new());
        self.visit_target_keys(|keys, absent_keys| {
            ensure!(
                keys.is_empty() || self.options.resume,
                "the cluster already has keys that --prefix selects; pass --resume only if an earlier \
                 migration wrote all of them"
            );
            for feed in feeds.lock().expect("no thread panics").iter_mut() {
                feed.take_changed_keys()?;
            }
            let mut counts = counts.lock().expect("no thread panics");
            for (index, keys) in [keys, absent_keys].into_iter().enumerate() {
                for (node, keys) in self.source.group_by_node(keys) {
                    counts.entry(node).or_default()[index] += keys.len();
                }
            }
            Ok(())
        })?;
        let counts = counts.into_inner().expect("no thread panics");
        let totals = [0, 1].map(|index| counts.values().map(|counts| counts[index]).sum());
        let nodes = counts.iter().map(|(node, counts)| (*node, *counts, MAX_NODE_REMOVAL_PERCENT));
        for (name, [key_count, absent_count], max_percent) in
            nodes.chain([("the source", totals, MAX_REMOVAL_PERCENT)])
        {
            ensure!(
                100 * absent_count <= max_percent * key_count,
                "{name} lacks {absent_count} of the cluster's {key_count} keys in its slots; check --from, \
                 or pass --accept-removals to remove such keys"
            );
        }
        Ok(())
    }

    /// Calls `visit` with each page of the cluster's keys, and those of them that the source lacks.
    fn visit_target_keys(&self, visit: impl Fn(&Keys, &Keys) -> Result<()> + Sync) -> Result<()> {
        let (owners, has_failed) = (self.target.create_sender()?.owners, AtomicBool::new(false));
        let visit_scan = |mut scan: TargetScan<'_>| {
            let mut reader = RowReader::new(&self.source);
            while !scan.is_finished() && !has_failed.load(Ordering::SeqCst) {
                let keys = scan.take_keys(ROUND_KEY_COUNT)?;
                visit(&keys, &reader.select_absent_keys(&keys)?)?;
            }
            anyhow::Ok(())
        };
        let scans =
            TargetScan::split_slots(&owners, &self.options.prefix, self.target.list_nodes().len());
        let results = run_in_parallel(scans, |scan| {
            visit_scan(scan).inspect_err(|_| has_failed.store(true, Ordering::SeqCst))
        });
        results.into_iter().collect()
    }

    /// Finds the keys that the source has deleted since an earlier run. Each goes to the thread of
    /// its source node, because two threads could write one key in the wrong order.
    fn find_stale_keys(&self, senders: &BTreeMap<&str, SyncSender<Keys>>) -> Result<()> {
        if !self.options.resume {
            return Ok(());
        }
        self.visit_target_keys(|_, absent_keys| {
            let keys_by_node = self.source.group_by_node(absent_keys);
            for (node, sender) in senders {
                let keys = keys_by_node.get(node).into_iter().flatten().map(|key| key.to_vec());
                sender.send(keys.collect()).map_err(|_| StoppedEarly)?;
            }
            Ok(())
        })
    }

    /// Gives `keys` their state in the source's `node`.
    fn import_keys(
        &self,
        node: &str,
        keys: &Keys,
        feed: &mut ChangeFeed<'_>,
        reader: &mut RowReader<'_>,
        sender: &mut Sender<'_>,
    ) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let clock = server::run_with_retries(|| sender.fetch_clock())?;
        let (chunk_sender, chunks) = sync_channel(0);
        let mut builder =
            ChunkBuilder::new(ImportId::new(clock.get_unix_ms()), Vec::new(), None, chunk_sender);
        let start_ms = clock.get_unix_ms() - self.start_time.elapsed().as_millis() as u64;
        builder.restore_erased_keys(
            self.options.restore_erased.then(|| *self.start_ms.get_or_init(|| start_ms)),
        );
        builder.start_file(0, 0, self.options.source_time_ms.unwrap_or(0));
        let mirror = Mirror {
            source_id: self.topology.get_mirror_id(node),
            run_id: self.run_id,
            trusts_source: self.options.trust_source,
        };
        std::thread::scope(|scope| {
            let reading = scope.spawn(move || {
                let mut add_row = |key: &[u8], row: Row, removals: Removals| {
                    if removals.is_ambiguous {
                        self.needs_floor.store(true, Ordering::SeqCst);
                    }
                    if let Content::Unsupported(_) = row.content {
                        builder.add_bad_row(0, "its type is not supported")?;
                    }
                    if removals.is_evicted || removals.is_recreated {
                        builder.set_mirror(mirror, MirroredDeletes::LastingData);
                        builder.add_row(
                            0,
                            &create_removal(key, removals.is_recreated),
                            WriteMode::Replace,
                        )?;
                    }
                    builder.set_mirror(mirror, removals.deletes);
                    builder.add_row(0, &convert_row(key, &row, clock), WriteMode::Replace)
                };
                for keys in Vec::from_iter(keys).chunks(PIPELINE_KEY_COUNT) {
                    let keys = Keys::from_iter(keys.iter().copied().cloned());
                    for (key, row, removals) in feed.read_rows(&keys, reader)? {
                        add_row(&key, row, removals)?;
                    }
                }
                builder.finish_chunk()
            });
            for chunk in chunks {
                let mut summary = ImportSummary::default();
                let refused_rows = sender.send_chunk(&chunk, &mut summary, None)?;
                ensure!(
                    summary.flushed_row_count == 0,
                    "the cluster drops the rows because of a FLUSHALL; pass a --source-time after it"
                );
                ensure!(
                    refused_rows.iter().all(|row| row.cause != CommandError::Syntax.to_string()),
                    "a node does not support IMPORT MIRROR SOURCEID; upgrade all nodes first"
                );
                summary.bad_row_count = (refused_rows.len() + chunk.bad_rows.len()) as u64;
                self.summary.lock().expect("no thread panics").add_counts(summary);
            }
            reading.join().expect("reading does not panic")
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("it was stopped before all keys were copied")]
struct StoppedEarly;

/// Returns a row that removes `key`. Unless it `may_be_delete`, it is an expired one, which adds no
/// ledger entry.
fn create_removal(key: &[u8], may_be_delete: bool) -> SnapshotRow<'_> {
    let (value, expiry_ms) = if may_be_delete { (None, None) } else { (Some(&b""[..]), Some(1)) };
    SnapshotRow { key, value, value_kind: RecordKind::String, fields: Vec::new(), expiry_ms }
}

/// A key of an unsupported type becomes a removal, so that no older value remains.
fn convert_row<'a>(key: &'a [u8], row: &'a Row, clock: ClusterClock) -> SnapshotRow<'a> {
    let get_expiry = |ttl_ms: Option<u64>, reply_time| {
        ttl_ms.map(|ttl_ms| clock.to_unix_ms(reply_time) + ttl_ms)
    };
    let (value, fields, ttl_ms) = match &row.content {
        Content::String(value) | Content::Collection(_, value) => {
            (Some(&value[..]), Vec::new(), row.ttl_ms)
        }
        Content::Hash(fields) => {
            let entries = fields.iter().zip(&row.field_ttls_ms).map(|((field, value), ttl_ms)| {
                HashEntry { field, value, expiry_ms: get_expiry(*ttl_ms, row.field_reply_time) }
            });
            (None, entries.collect(), row.ttl_ms)
        }
        Content::Absent | Content::Unsupported(_) => (None, Vec::new(), None),
    };
    let value_kind =
        if let Content::Collection(kind, _) = row.content { kind } else { RecordKind::String };
    SnapshotRow { key, value, value_kind, fields, expiry_ms: get_expiry(ttl_ms, row.reply_time) }
}

fn run_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    run: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| run(item))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("the thread does not panic"))
            .collect()
    })
}
