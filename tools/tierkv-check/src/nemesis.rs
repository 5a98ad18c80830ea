//! Injects faults. Process, network and store faults have independent schedules, so they overlap.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use tierkv_bench::statistics::add_count;

use crate::deployment::{CrashPoint, Deployment, NetworkConditions, list_files, remove_directory};
use crate::report::log_progress;
use crate::store::StoreControl;
use crate::target::Target;

/// Under faults a node may use its whole `shutdown_timeout` and `shutdown_delay`.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Fault {
    /// SIGKILL one node
    Kill,
    /// SIGKILL one node at a chosen store request
    CrashPoint,
    /// SIGKILL one node and remove its cache directory
    Wipe,
    /// SIGKILL one node and give it the cache directory that it had earlier
    OldDisk,
    /// SIGKILL one node and flip bits in its larger cache files
    CorruptDisk,
    /// SIGKILL every node and remove all cache directories
    WipeAll,
    /// SIGSTOP one node
    Pause,
    /// SIGTERM one node
    Terminate,
    /// Cut one node off from its peers
    Isolate,
    /// Cut one node off from its peers and from the store; its store requests apply afterwards
    IsolateFully,
    /// Hold one node's store requests
    HoldStore,
    /// Lose what one node sends, or what it receives
    OneWay,
    /// Split the nodes into two groups
    Split,
    /// Lose, delay and duplicate peer datagrams
    Lossy,
    /// Reset client connections
    ResetClients,
    /// 503 or no reply for every store request
    StoreOutage,
    /// Slow, throttled, refused and conflicting store requests
    StoreErrors,
    /// Store requests that apply without a reply, or late
    LostAcks,
    /// Torn and bit-flipped uploads
    BadUploads,
    /// Truncated and bit-flipped downloads
    BadDownloads,
    /// 404 for objects that exist
    WrongNotFound,
    /// Downloads that are all damaged in the same bit
    RepeatedBadDownloads,
    /// Listings that omit or misspell a name
    BadListings,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Layer {
    Process,
    Network,
    Store,
}

impl Fault {
    pub fn get_layer(self) -> Layer {
        use Fault::*;
        match self {
            Kill | CrashPoint | Wipe | OldDisk | CorruptDisk | WipeAll | Pause | Terminate => {
                Layer::Process
            }
            Isolate | IsolateFully | HoldStore | OneWay | Split | Lossy | ResetClients => {
                Layer::Network
            }
            StoreOutage | StoreErrors | LostAcks | BadUploads | BadDownloads | WrongNotFound
            | RepeatedBadDownloads | BadListings => Layer::Store,
        }
    }
}

pub struct Nemesis<'a> {
    target: &'a Target,
    random: SmallRng,
    start: Instant,
    deadline: Instant,
}

impl<'a> Nemesis<'a> {
    pub fn new(target: &'a Target, seed: u64, start: Instant, deadline: Instant) -> Self {
        Self { target, random: SmallRng::seed_from_u64(seed), start, deadline }
    }

    /// Injects and heals `faults`, all of one layer, in shuffled rounds until the deadline. Returns their counts.
    pub fn run_schedule(mut self, mut faults: Vec<Fault>) -> anyhow::Result<BTreeMap<String, u64>> {
        let mut counts = BTreeMap::new();
        while !faults.is_empty() {
            faults.shuffle(&mut self.random);
            for &fault in &faults {
                self.sleep_between(1.0, 6.0);
                if Instant::now() >= self.deadline {
                    return Ok(counts);
                }
                match (fault.get_layer(), &self.target.deployment, &self.target.store) {
                    (Layer::Process, Some(deployment), _) => {
                        self.inject_process_fault(fault, deployment)?
                    }
                    (Layer::Network, Some(deployment), _) => {
                        self.inject_network_fault(fault, deployment)
                    }
                    (Layer::Store, _, Some(store)) => self.inject_store_fault(fault, store)?,
                    _ => return Ok(counts),
                }
                log_progress(self.start, format_args!("healed {fault:?}"));
                add_count(&mut counts, &format!("{fault:?}"), 1);
            }
        }
        Ok(counts)
    }

    fn sleep_between(&mut self, min_s: f64, max_s: f64) {
        let duration = Duration::from_secs_f64(self.random.random_range(min_s..max_s));
        std::thread::sleep(duration.min(self.deadline.saturating_duration_since(Instant::now())));
    }

    fn choose_node(&mut self, fault: Fault, deployment: &Deployment) -> usize {
        let index = self.random.random_range(0..deployment.nodes.len());
        let node = &deployment.nodes[index];
        log_progress(
            self.start,
            format_args!("{fault:?}: {} at {}", node.id, node.advertised_address),
        );
        index
    }

    fn inject_process_fault(
        &mut self,
        fault: Fault,
        deployment: &Deployment,
    ) -> anyhow::Result<()> {
        let index = self.choose_node(fault, deployment);
        let cache_directory = &deployment.nodes[index].cache_directory;
        match fault {
            Fault::WipeAll => return deployment.restart_with_empty_caches(),
            Fault::Pause => {
                deployment.send_signal(index, Signal::STOP);
                self.sleep_between(0.3, 6.0);
                deployment.send_signal(index, Signal::CONT);
                return deployment.start_stopped_nodes();
            }
            Fault::Terminate => drop(deployment.terminate_node(index, TERMINATION_TIMEOUT)),
            Fault::CrashPoint => {
                let point = *CrashPoint::list_all()
                    .choose(&mut self.random)
                    .expect("the list is not empty");
                let was_reached = deployment.kill_node_at(index, point, Duration::from_secs(3));
                log_progress(self.start, format_args!("{point:?} reached: {was_reached}"));
            }
            Fault::OldDisk => {
                let copy = cache_directory.with_extension("old");
                deployment.kill_node(index);
                copy_directory(cache_directory, &copy)?;
                deployment.start_stopped_nodes()?;
                self.sleep_between(4.0, 8.0);
                deployment.kill_node(index);
                *deployment.disk_restored_at.lock() = Some(Instant::now());
                remove_directory(cache_directory)?;
                std::fs::rename(copy, cache_directory)?;
            }
            _ => deployment.kill_node(index),
        }
        match fault {
            Fault::Wipe => remove_directory(cache_directory)?,
            Fault::CorruptDisk => {
                flip_bits(cache_directory, &mut SmallRng::from_rng(&mut self.random))?
            }
            _ => {}
        }
        self.sleep_between(0.0, 4.0);
        deployment.start_stopped_nodes()
    }

    fn inject_network_fault(&mut self, fault: Fault, deployment: &Deployment) {
        let index = self.choose_node(fault, deployment);
        let (node, node_count) = (&deployment.nodes[index], deployment.nodes.len());
        let is_in_group = |other: usize| (other + node_count - index) % node_count < node_count / 2;
        let is_outgoing = self.random.random();
        let mut conditions =
            NetworkConditions::block_links(node_count, |sender, receiver| match fault {
                Fault::Isolate | Fault::IsolateFully => (sender == index) != (receiver == index),
                Fault::OneWay => index == if is_outgoing { sender } else { receiver },
                Fault::Split => is_in_group(sender) != is_in_group(receiver),
                _ => false,
            });
        if fault == Fault::Lossy {
            (conditions.loss_probability, conditions.duplicate_probability) =
                (self.random.random_range(0.05..0.5), 0.2);
            conditions.max_delay = Duration::from_millis(self.random.random_range(0..200));
        }
        deployment.network.set_conditions(conditions);
        node.store_link.set_held(matches!(fault, Fault::IsolateFully | Fault::HoldStore));
        if fault == Fault::ResetClients {
            for _ in 0..3 {
                deployment.nodes.iter().for_each(|node| node.client_link.reset_connections());
                self.sleep_between(0.1, 0.5);
            }
        } else {
            self.sleep_between(2.0, 7.0);
        }
        deployment.network.set_conditions(NetworkConditions::default());
        node.store_link.set_held(false);
    }

    fn choose_store_rules(&mut self, fault: Fault) -> Value {
        let probability =
            *[0.03, 0.1, 0.3].choose(&mut self.random).expect("the list is not empty");
        let delay_ms = self.random.random_range(100..4000);
        match fault {
            Fault::StoreOutage => {
                json!([{"fault": if self.random.random() { "unavailable" } else { "timeout" }}])
            }
            Fault::StoreErrors => json!([
                {"fault": "latency", "delay_ms": delay_ms / 4, "probability": probability},
                {"fault": "throttle", "requests_per_second": 20},
                {"fault": "unavailable", "probability": probability},
                {"fault": "timeout", "probability": probability / 3.0},
                {"fault": "conflict", "probability": probability},
            ]),
            Fault::LostAcks => json!([
                {"fault": "lost_ack", "probability": probability},
                {"fault": "delayed_apply", "delay_ms": delay_ms, "probability": probability},
            ]),
            Fault::BadUploads => json!([
                {"fault": "torn_write", "reply": "ok", "probability": probability / 2.0},
                {"fault": "torn_write", "reply": "error", "probability": probability / 2.0},
                {"fault": "flip_upload", "reply": "ok", "probability": probability / 2.0},
                {"fault": "flip_upload", "reply": "error", "probability": probability / 2.0},
            ]),
            // Only several wrong replies in a row outlast a node's retries.
            Fault::WrongNotFound | Fault::RepeatedBadDownloads => {
                let name = if fault == Fault::WrongNotFound {
                    "not_found"
                } else {
                    "repeated_flip_download"
                };
                let create_rule = |key| json!({"fault": name, "key_contains": key, "probability": 1.0 - probability});
                json!(
                    ["/manifest/", "/log/", "/table/"].map(create_rule)
                        [self.random.random_range(0..2)..]
                )
            }
            Fault::BadListings => json!([
                {"fault": "omit_list_entry", "probability": probability},
                {"fault": "flip_list_entry", "probability": probability},
            ]),
            _ => json!([
                {"fault": "flip_download", "probability": probability},
                {"fault": "truncate_download", "probability": probability / 2.0},
                {"fault": "truncate_download", "reply": "ok", "probability": probability / 2.0},
            ]),
        }
    }

    fn inject_store_fault(&mut self, fault: Fault, store: &StoreControl) -> anyhow::Result<()> {
        let rules = self.choose_store_rules(fault);
        log_progress(self.start, format_args!("{fault:?}: {}", rules[0]));
        let is_misreading = matches!(fault, Fault::WrongNotFound | Fault::RepeatedBadDownloads);
        let _episode = is_misreading.then(|| store.misreads.start_episode());
        store.set_faults(&rules)?;
        self.sleep_between(2.0, 7.0);
        store.clear_faults()
    }
}

fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(destination)?;
    for file in list_files(source) {
        let copy = destination.join(file.path().strip_prefix(source)?);
        std::fs::create_dir_all(copy.parent().unwrap_or(destination))?;
        std::fs::copy(file.path(), copy)?;
    }
    Ok(())
}

/// Flips about one bit per 16 KiB, and at least one, in each file of 4 KiB or more.
fn flip_bits(directory: &Path, random: &mut SmallRng) -> anyhow::Result<()> {
    for file in list_files(directory) {
        let mut bytes = std::fs::read(file.path())?;
        if bytes.len() >= 4 << 10 {
            for _ in 0..bytes.len().div_ceil(16 << 10) {
                let offset = random.random_range(0..bytes.len());
                bytes[offset] ^= 1 << random.random_range(0..8);
            }
            std::fs::write(file.path(), bytes)?;
        }
    }
    Ok(())
}
