//! Random, overlapping faults.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_cache::disk::DiskSnapshot;
use tierkv_store::{Fault, FaultRule};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::process::Process;
use crate::random::Random;
use crate::workload::read_keys_from;
use crate::world::World;

mod clocks;
mod environment;
mod head_overwrite;
mod identity;
mod processes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    Crash,
    /// A crash after which the disk is empty, or is an earlier copy.
    CrashWithDiskLoss,
    /// Every node crashes at once.
    CrashAll,
    /// An owner is suspended, and the node that claims its namespace crashes or is suspended too.
    InterruptedTakeover,
    Pause,
    /// A pause during which the node is also cut off from its peers, until after it resumes.
    PauseAndIsolate,
    /// A new process starts under the ID of a paused one, which resumes later.
    Replace,
    ShutDown,
    /// A node dies with its disk, and `node forget` is run.
    Forget,
    /// Single tasks are delayed at await points.
    TaskStalls,
    Isolate,
    /// The nodes form two sides, or lose single links in one direction.
    Partition,
    /// Datagrams are lost, delayed, duplicated and damaged.
    LossyNetwork,
    /// Recorded datagrams are delivered again, to every node.
    ReplayedDatagrams,
    /// A process runs on a copy of the bucket, and can reach the nodes.
    CopiedBucket,
    /// A node loses the store, with errors or with requests that hang.
    StoreCutOff,
    StoreOutage,
    StoreErrors,
    /// Writes apply although they fail, at once or later.
    AmbiguousWrites,
    DamagedUploads,
    DamagedDownloads,
    /// Intact objects answer 404.
    WrongNotFound,
    /// Every download of an intact object is damaged in the same way.
    RepeatedDamagedDownloads,
    /// Requests for manifests apply at once, and their replies are late.
    DelayedReplies,
    /// Manifests are torn to no bytes.
    EmptyManifests,
    /// Every node crashes with its disk, and an outside write replaces a head.
    OverwrittenHead,
    DiskErrors,
    /// No operation of a disk completes for up to 12 s, which exceeds the cache's timeouts.
    DiskStall,
    ClockJump,
    ClockFreeze,
    /// Most or all wall clocks jump by the same amount, and all nodes may crash meanwhile.
    CorrelatedClockJump,
    StoreClockJump,
    /// A segment or run index that a head names rots or vanishes.
    DamagedSegment,
}

impl FaultKind {
    /// The kinds under which every check applies in full. A repeated kind is more frequent.
    pub const COMMON: &[Self] = &[
        Self::Crash,
        Self::Crash,
        Self::CrashWithDiskLoss,
        Self::CrashAll,
        Self::InterruptedTakeover,
        Self::Pause,
        Self::PauseAndIsolate,
        Self::Replace,
        Self::ShutDown,
        Self::Forget,
        Self::TaskStalls,
        Self::Isolate,
        Self::Partition,
        Self::LossyNetwork,
        Self::ReplayedDatagrams,
        Self::CopiedBucket,
        Self::StoreCutOff,
        Self::StoreOutage,
        Self::StoreErrors,
        Self::StoreErrors,
        Self::AmbiguousWrites,
        Self::AmbiguousWrites,
        Self::DamagedUploads,
        Self::DamagedDownloads,
        Self::WrongNotFound,
        Self::RepeatedDamagedDownloads,
        Self::DelayedReplies,
        Self::EmptyManifests,
        Self::DiskErrors,
    ];
}

/// The faults in effect, by the number of the injection.
#[derive(Default)]
struct ActiveFaults {
    /// The node whose requests a rule affects, or `None` for all nodes.
    store_rules: BTreeMap<u64, (Option<usize>, FaultRule)>,
    /// Pairs of source and destination node.
    blocked_links: BTreeMap<u64, Vec<(usize, usize)>>,
    /// Nodes that a process fault controls.
    busy_nodes: BTreeSet<usize>,
    old_disks: BTreeMap<usize, DiskSnapshot>,
}

/// One fault, from its start until it is undone.
struct Injection {
    world: Arc<World>,
    active: Arc<Mutex<ActiveFaults>>,
    stop: CancellationToken,
    number: u64,
    random: Random,
}

/// Injects faults for `fault_duration`, then cancels `stop`, and returns once all are undone.
pub async fn inject_faults(world: &Arc<World>, stop: &CancellationToken) {
    let (parameters, mut random) = (&world.parameters, world.create_random());
    let end_time = Instant::now() + parameters.fault_duration;
    let (active, mut tasks) = (Arc::default(), Vec::new());
    for number in 0.. {
        let interval = parameters.mean_fault_interval.mul_f64(random.draw(0.0..2.0));
        sleep(interval.min(end_time.saturating_duration_since(Instant::now()))).await;
        if Instant::now() >= end_time {
            break;
        }
        let injection = Injection {
            world: world.clone(),
            active: Arc::clone(&active),
            stop: stop.clone(),
            number,
            random: world.create_random(),
        };
        if !parameters.fault_kinds.is_empty() {
            tasks.push(world.spawn(injection.run_fault(random.choose(&parameters.fault_kinds))));
        }
    }
    tracing::info!("the faults stop");
    stop.cancel();
    join_all(tasks).await;
    world.damage_oracle.end_wrong_replies(world).await;
}

impl Injection {
    async fn run_fault(mut self, kind: FaultKind) {
        use FaultKind::*;
        let index = self.choose_node();
        tracing::info!(number = self.number, ?kind, node_index = index, "fault");
        match kind {
            Crash | CrashWithDiskLoss | Pause | PauseAndIsolate | Replace | ShutDown | Forget => {
                self.run_process_fault(kind, index).await;
            }
            InterruptedTakeover => self.interrupt_takeover(index).await,
            CrashAll => self.crash_all_nodes().await,
            OverwrittenHead => self.overwrite_head().await,
            TaskStalls => self.stall_tasks().await,
            Isolate => self.isolate_node(index).await,
            Partition => self.partition_network().await,
            LossyNetwork => self.degrade_network().await,
            ReplayedDatagrams => self.replay_datagrams().await,
            CopiedBucket => self.run_process_on_copy(index).await,
            StoreCutOff | StoreOutage | StoreErrors | AmbiguousWrites | DamagedUploads
            | DamagedDownloads => self.run_store_fault(kind, index).await,
            DelayedReplies | EmptyManifests => self.degrade_links(kind, index).await,
            WrongNotFound => self.send_wrong_replies(Fault::NotFound, index).await,
            RepeatedDamagedDownloads => {
                self.send_wrong_replies(Fault::RepeatedFlipDownload, index).await
            }
            DiskStall => self.stall_disk(index).await,
            DiskErrors => self.degrade_disk(index).await,
            CorrelatedClockJump => self.shift_many_clocks().await,
            StoreClockJump => self.shift_store_clock().await,
            ClockJump | ClockFreeze => self.disturb_clock(kind, index).await,
            DamagedSegment => self.damage_segment(),
        }
        self.change_active_faults(|active, number| {
            active.store_rules.remove(&number);
            active.blocked_links.remove(&number);
        });
        tracing::info!(number = self.number, ?kind, "fault ended");
    }

    /// Prefers owners, whose faults matter most.
    fn choose_node(&mut self) -> usize {
        let namespace = self.random.draw(0..self.world.parameters.namespace_count);
        let owner = self.world.find_owner(namespace).filter(|_| self.random.draw_flag(0.6));
        owner.unwrap_or_else(|| self.random.draw(0..self.world.machines.len()))
    }

    /// Waits for a random time, or until the faults stop.
    async fn hold_fault(&mut self, min_ms: usize, max_ms: usize) {
        self.stop.run_until_cancelled(sleep(self.random.draw_duration(min_ms, max_ms))).await;
    }

    /// Holds the fault while a client keeps reading from `process`, which may be a former owner.
    async fn hold_fault_with_reads(&mut self, process: Arc<Process>, min_ms: usize, max_ms: usize) {
        let mut client = Client::new(&self.world);
        let _reader = self.world.spawn(async move {
            loop {
                read_keys_from(&mut client, &process).await;
                sleep(Duration::from_millis(client.random.draw(100..400))).await;
            }
        });
        self.hold_fault(min_ms, max_ms).await;
    }
}
