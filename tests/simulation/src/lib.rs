//! A deterministic simulation of whole clusters: the real nodes, on one thread, from one seed.
//! `docs/design/testing.md` describes its checks and limits.

#![forbid(unsafe_code)]

pub mod abandonment;
pub mod all_features;
pub mod backups;
pub mod client;
mod collections;
pub mod damage_oracle;
pub mod erasure;
mod expiring_rows;
mod expiry;
pub mod failure;
pub mod import;
pub mod ingest;
pub mod keyspace;
mod memory;
pub mod monitor;
pub mod nemesis;
pub mod parameters;
pub mod prefix_drops;
pub mod process;
pub mod random;
pub mod recovery;
pub mod replica_reads;
pub mod request;
pub mod request_path;
pub mod resp;
pub mod scheduler;
pub mod snapshots;
mod stream_monitor;
pub mod tools;
mod trace;
mod watches;
pub mod workload;
pub mod world;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tierkv_history::{Options, check_history};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::erasure::MarkerClient;
use crate::failure::{Check, Failure};
use crate::parameters::{Epilogue, Parameters};
use crate::world::World;

/// A scenario that takes longer than this in simulated time has hung.
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(3600);
const REPLICA_START_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub failure: Option<Failure>,
    /// A hash of the order and time of every poll, and of every change to the bucket.
    pub fingerprint: u64,
    /// The probes of the nodes, the injected faults and the reply codes.
    pub probe_counts: BTreeMap<String, u64>,
    pub simulated_time: Duration,
    pub poll_count: u64,
    pub request_count: u64,
}

/// Runs the random workload and faults of `seed`, with the protocol rule `bug` disabled.
pub fn run_seed(seed: u64, bug: Option<&'static str>) -> Report {
    run_scenario(seed, Parameters::draw(seed), bug, run_random_scenario)
}

/// Runs `scenario` in a new world, and then checks the history that its clients recorded.
pub fn run_scenario<F: Future<Output = ()> + Send + 'static>(
    seed: u64,
    parameters: Parameters,
    bug: Option<&'static str>,
    scenario: impl FnOnce(Arc<World>) -> F,
) -> Report {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().expect("it needs no I/O");
    let _context = runtime.enter();
    let _trace = trace::start_trace();
    tracing::info!(seed, ?bug, ?parameters);
    let world = runtime.block_on(World::create(seed, parameters));
    take_probe_counts();
    plant_bug(bug);

    let is_finished = Arc::new(AtomicBool::new(false));
    let (scenario, finished_flag) = (scenario(world.clone()), is_finished.clone());
    let failures = world.failures.clone();
    world.env.spawn_detached(TaskClass::Current, async move {
        if tokio::time::timeout(SCENARIO_TIMEOUT, scenario).await.is_err() {
            failures.report(Check::Progress, "the scenario did not finish".into());
        }
        finished_flag.store(true, Ordering::Relaxed);
    });
    world.env.spawn_detached(TaskClass::Current, memory::watch_memory(world.clone()));
    world.env.spawn_detached(TaskClass::Current, expiry::watch_namespace_clocks(world.clone()));
    let is_done = || is_finished.load(Ordering::Relaxed) || world.failures.get_failure().is_some();
    let run = AssertUnwindSafe(|| runtime.block_on(world.scheduler.run_until(is_done)));
    if let Err(payload) = catch_unwind(run) {
        let text = payload.downcast_ref::<&str>().map(|text| text.to_string());
        let message = text.or(payload.downcast_ref::<String>().cloned()).unwrap_or_default();
        world.failures.report(Check::Panic, message);
    }

    let report = create_report(&world);
    world.destroy();
    plant_bug(None);
    report
}

fn create_report(world: &World) -> Report {
    let history = world.history.lock();
    let probe_counts = take_probe_counts();
    if let Some(count) = probe_counts.get("engine.replica_mismatch") {
        world.failures.report(Check::Replica, format!("{count} sampled rows differ"));
    }
    let failure = world.failures.get_failure().or_else(|| {
        let clock_tolerance_us = world.parameters.get_clock_tolerance_us();
        let options = Options { clock_tolerance_us, ..Options::default() };
        let violation = check_history(&*history, &options).into_iter().next()?;
        Some(Failure { check: Check::History, message: violation.to_string() })
    });
    let probes = probe_counts.into_iter().map(|(name, count)| (name.to_owned(), count));
    let store_faults = world.backend.get_statistics().fault_counts.into_iter();
    let store_faults = store_faults.map(|(name, count)| (format!("fault.store_{name}"), count));
    let (poll_count, schedule_fingerprint) = world.scheduler.get_trace_summary();
    Report {
        failure,
        fingerprint: schedule_fingerprint ^ world.monitor.get_fingerprint(),
        probe_counts: probes.chain(store_faults).collect(),
        simulated_time: world.scheduler.get_elapsed_time(),
        poll_count,
        request_count: history.len() as u64,
    }
}

/// Runs clients under faults, stops the faults, and checks that the cluster recovers.
pub async fn run_random_scenario(world: Arc<World>) {
    let (parameters, stop) = (&world.parameters, CancellationToken::new());
    world.start_nodes();
    let _operator = world.spawn(world.clone().forget_dead_processes_on_request());
    // The other runs inject faults into the first takeovers too.
    if world.create_random().draw_flag(0.9) {
        world.wait_until("the first owner", || world.find_owner(0).is_some()).await;
    }
    if parameters.has_replicas {
        world.wait_until_converged().await;
        sleep(REPLICA_START_TIME).await;
    }
    let start_client = |_| world.spawn(workload::run_client(world.clone(), stop.clone()));
    let mut clients: Vec<_> = (0..parameters.client_count).map(start_client).collect();
    let polled_keys = (0..parameters.key_count.min(6)).filter(|_| parameters.has_replicas);
    clients.extend(
        polled_keys
            .map(|key| world.spawn(replica_reads::poll_key(world.clone(), key, stop.clone()))),
    );
    let _expiry_clients = (parameters.has_expiry_clients)
        .then(|| world.spawn(expiry::run_expiry_clients(world.clone(), stop.clone())));
    let row_clients = (parameters.has_expiry_clients)
        .then(|| world.spawn(expiring_rows::check_expiring_rows(world.clone(), stop.clone())));
    let collection_clients = (parameters.has_collections)
        .then(|| world.spawn(collections::record_histories(world.clone(), stop.clone())));
    let marker_client = (parameters.has_markers)
        .then(|| world.spawn(MarkerClient::new(&world).run_until_stopped(stop.clone())));
    let import_client = (parameters.has_markers)
        .then(|| world.spawn(import::ImportClient::new(&world).run_until_stopped(stop.clone())));
    let ingest_client = (parameters.has_ingests)
        .then(|| world.spawn(ingest::IngestClient::new(&world).run_until_stopped(stop.clone())));
    let snapshot_client = (parameters.has_snapshots)
        .then(|| world.spawn(snapshots::run_rounds(world.clone(), stop.clone())));
    let drop_client = (parameters.has_snapshots)
        .then(|| world.spawn(prefix_drops::run_rounds(world.clone(), stop.clone())));
    let copy_bucket = async {
        if parameters.epilogue != Epilogue::RestoreBucket {
            return Vec::new();
        }
        sleep(parameters.fault_duration / 2).await;
        recovery::copy_bucket(&world)
    };
    let (bucket_copy, ()) =
        tokio::join!(biased; copy_bucket, nemesis::inject_faults(&world, &stop));

    recovery::check_service(&world).await;
    join_all(clients.into_iter().chain(row_clients)).await;
    let markers = futures::future::OptionFuture::from(marker_client).await;
    futures::future::OptionFuture::from(import_client).await;
    futures::future::OptionFuture::from(ingest_client).await;
    join_all(snapshot_client.into_iter().chain(drop_client)).await;
    let mut collections =
        futures::future::OptionFuture::from(collection_clients).await.unwrap_or_default();
    collections::check_histories(&world, &mut collections).await;
    memory::check_queues_drain(&world).await;
    match (parameters.epilogue, markers) {
        (Epilogue::WipeAll, _) => {
            recovery::check_scan(&world).await;
            recovery::check_durability(&world).await;
            collections::check_histories(&world, &mut collections).await;
        }
        (Epilogue::AwaitErasure, Some(mut markers)) => {
            recovery::check_erasure(&world, &mut markers).await;
        }
        (Epilogue::RestoreBucket, _) => recovery::check_rollback_guard(&world, bucket_copy).await,
        (Epilogue::DamageManifest, _) => recovery::check_manifest_damage(&world).await,
        _ => drop(recovery::read_all_keys(&world).await),
    }
}
