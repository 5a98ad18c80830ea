//! P1-P8: a recorded history under random faults, then after the loss of every disk, then with damaged segments.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::bail;
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tierkv_bench::report::format_counts;
use tierkv_history::collection::check_collection_history;
use tierkv_history::expiring_row::check_row_history;
use tierkv_history::{Event, Operation, Outcome, Response, check_history};
use tierkv_testkit::client::Reply;
use tierkv_testkit::ports::get_proxy_address;

use super::check_verify_passes;
use crate::deployment::{Deployment, DeploymentOptions};
use crate::erasure::{ErasureProbe, search_files};
use crate::nemesis::{Fault, Layer, Nemesis};
use crate::recorder::{Key, MAX_TTL, Recorder, Session};
use crate::replica_reads::ReplicaReads;
use crate::report::Report;
use crate::target::{RECOVERY_TIMEOUT, Target};
use crate::{Args, DropGuard, wait_until};

const DEFAULT_ERASURE_DEADLINE: Duration = Duration::from_secs(30);
const SWEEP_THREAD_COUNT: usize = 32;

pub fn run(args: &Args, report: &mut Report) -> anyhow::Result<()> {
    let erasure_deadline =
        args.erasure_deadline.or(args.address.is_empty().then_some(DEFAULT_ERASURE_DEADLINE));
    // Small sizes, so that a short run flushes, compacts, collects garbage and misses the caches.
    let settings = [
        ("memtable-size", "128KiB"),
        ("segment-size", "64KiB"),
        ("memory-cache", "8MiB"),
        ("disk-cache", "64MiB"),
    ];
    let mut settings = Vec::from(settings.map(|(flag, value)| (flag, value.to_owned())));
    settings.extend([("threads", "2".into()), ("gc-grace", "0s".into())]);
    // By default, no receipt would be complete within 30 minutes of a restart.
    settings.push(("late-upload-window", "0s".into()));
    settings.extend(
        erasure_deadline.map(|deadline| ("erasure-deadline", format!("{}s", deadline.as_secs()))),
    );
    let node_count = args.nodes.unwrap_or(5);
    let options = DeploymentOptions {
        node_count,
        settings,
        has_store_relays: true,
        has_network_relays: true,
    };
    let target = Target::open(args, report, options)?;
    let recorder = Recorder::new(&target, args.direct, report.start)?;
    // The history is checked even if a phase fails, because it may show why.
    let result = run_phases(args, report, &target, &recorder, erasure_deadline);
    target.check_processes(report);
    report.require_none(
        "every reply is one that the interface allows",
        &recorder.protocol_errors.lock(),
    );
    report.add_figure("replies and situations", format_counts(&recorder.counts.lock()));
    check_recorded_history(args, report, &recorder)?;
    result
}

fn run_phases(
    args: &Args,
    report: &mut Report,
    target: &Target,
    recorder: &Recorder,
    erasure_deadline: Option<Duration>,
) -> anyhow::Result<()> {
    let mut probe = ErasureProbe::new(recorder, target.deployment.as_ref());
    record_under_faults(args, report, target, recorder, &mut probe)?;
    let healed_at = Instant::now();
    target.wait_until_settled()?;
    target.store.iter().for_each(|store| store.misreads.wait_for_recovery());
    let keys = recorder.list_keys();
    check_progress(report, recorder, &keys, healed_at);
    if let Some(deadline) = erasure_deadline {
        if let Some(deployment) = &target.deployment {
            deployment.forget_former_caches()?;
        }
        probe.erase_oldest_marker();
        let erased_at = Instant::now();
        let mut pending_count = 0;
        let is_complete = wait_until(deadline, || {
            pending_count = probe.poll_receipts();
            pending_count == 0
        });
        let measured = format!(
            "{} complete, {pending_count} pending after {:.1?}",
            probe.complete_count,
            erased_at.elapsed()
        );
        report.require(
            "erasure completes within its deadline once faults stop",
            is_complete && probe.complete_count > 0,
            measured,
        );
    }
    report.require_none("no erased byte remains after `complete`", &probe.findings);
    std::thread::sleep((MAX_TTL * 2).saturating_sub(healed_at.elapsed()));
    check_scan(report, target, recorder, &keys)?;
    if let Some(deployment) = &target.deployment {
        report.require(
            "the search finds a marker before its erasure",
            probe.visible_count > 0,
            probe.visible_count,
        );
        report.log_progress("restarting every node with an empty disk");
        deployment.restart_with_empty_caches()?;
        target.wait_until_settled()?;
        let (_, mut failures) = read_keys(recorder, &keys);
        failures.extend(recorder.read_collections());
        report.require_none("P1: every key is readable after the loss of all disks", &failures);
        check_verify_passes(report, deployment)?;
    }
    report.require_none(
        "P5, P8: no read finds a segment corrupt or missing",
        &recorder.corrupt_replies.lock(),
    );
    if let Some(deployment) = &target.deployment {
        check_damaged_segments(report, target, deployment, recorder, &keys)?;
        let prefix = [recorder.key_prefix.as_bytes()];
        let logs = deployment
            .nodes
            .iter()
            .flat_map(|node| search_files(&node.log_file, &prefix).into_values());
        report.require_none(
            "no log contains a key or a value",
            &logs.map(|path| path.display().to_string()).collect::<Vec<_>>(),
        );
    }
    Ok(())
}

fn record_under_faults(
    args: &Args,
    report: &mut Report,
    target: &Target,
    recorder: &Recorder,
    probe: &mut ErasureProbe<'_>,
) -> anyhow::Result<()> {
    let faults = if args.faults.is_empty() { Fault::value_variants() } else { &args.faults };
    let (start, deadline) =
        (report.start, Instant::now() + args.duration.unwrap_or(Duration::from_secs(120)));
    let store_totals = target.store.as_ref().map(|store| store.get_totals()).transpose()?;
    let mut fault_counts = BTreeMap::new();
    let replica_reads = std::thread::scope(|scope| {
        let _guard = DropGuard(|| recorder.stop_clients());
        let samplers = Vec::from_iter(target.addresses.iter().map(|&address| {
            scope.spawn(move || ReplicaReads::sample_node(target, address, recorder))
        }));
        recorder.spawn_clients(scope);
        scope.spawn(|| probe.run_until_stopped());
        let schedules = [Layer::Process, Layer::Network, Layer::Store].map(|layer| {
            let nemesis = Nemesis::new(
                target,
                report.seed.wrapping_mul(3).wrapping_add(layer as u64),
                start,
                deadline,
            );
            scope.spawn(move || {
                nemesis.run_schedule(
                    faults.iter().copied().filter(|fault| fault.get_layer() == layer).collect(),
                )
            })
        });
        for schedule in schedules {
            fault_counts.extend(schedule.join().expect("a fault schedule panicked")?);
        }
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        recorder.stop_clients();
        let samples = samplers.into_iter().map(|thread| thread.join().expect("a sampler panicked"));
        anyhow::Ok(Vec::from_iter(samples))
    })?;
    report.log_progress("faults and clients have stopped");
    report.add_figure("faults", format_counts(&fault_counts));
    let needs_replicas = (target.deployment.as_ref()).is_some_and(|own| own.nodes.len() >= 3)
        && !args.node_arg.iter().any(|argument| argument.starts_with("--standby-interval"));
    check_replica_reads(report, &replica_reads, &fault_counts, needs_replicas);
    if let Some((store, earlier)) = target.store.as_ref().zip(store_totals) {
        let totals = store.get_totals()?.subtract(&earlier);
        report.add_figure("store faults", format_counts(&totals.faults));
        report.add_figure("deleted objects", format_counts(&totals.deleted_objects));
    }
    let Some(deployment) = &target.deployment else { return Ok(()) };
    if deployment.nodes.len() > 1
        && ["Isolate", "IsolateFully", "Split"].iter().any(|&name| fault_counts.contains_key(name))
    {
        let count = deployment.network.blocked_datagram_count.load(Ordering::Relaxed);
        report.require("partitions take effect", count > 0, format!("{count} datagrams blocked"));
    }
    deployment.start_stopped_nodes()
}

/// Replicas must have answered if a fault has silenced an owner. Unless `needs_replicas` is set, the
/// cluster may have none.
fn check_replica_reads(
    report: &mut Report,
    nodes: &[ReplicaReads],
    fault_counts: &BTreeMap<String, u64>,
    needs_replicas: bool,
) {
    let reply_count: u64 = nodes.iter().map(|node| node.reply_count).sum();
    let was_owner_silenced =
        ["Kill", "Pause", "Isolate"].iter().any(|&name| fault_counts.contains_key(name));
    let had_replicas = nodes.iter().any(|node| node.had_protected_namespace);
    if needs_replicas {
        report.require("a namespace had a replica", had_replicas, had_replicas);
    }
    if was_owner_silenced && had_replicas {
        report.require("replicas answered reads", reply_count > 0, reply_count);
    } else {
        report.add_figure("reads that replicas answered", reply_count);
    }
}

/// Applies `operation` to each key until it completes or gets CORRUPT. Returns the responses and the failures.
fn sweep_keys(
    recorder: &Recorder,
    keys: &[Key],
    operation: Operation,
) -> (BTreeMap<u64, Response>, Vec<String>) {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    let sweep_part = |part: &[Key]| -> Vec<Event> {
        let mut session = Session::new(recorder);
        let execute_until_final = |key: &Key| loop {
            // The variant of a delete is ERASE, which works on a damaged key.
            let event =
                session.execute_step(&key.create_step(operation, operation == Operation::Delete));
            if matches!(event.outcome, Outcome::Completed(_))
                || event.note.ends_with("CORRUPT")
                || Instant::now() > deadline
            {
                break event;
            }
            std::thread::sleep(Duration::from_millis(50));
        };
        part.iter().map(execute_until_final).collect()
    };
    let (mut responses, mut failures) = (BTreeMap::new(), Vec::new());
    std::thread::scope(|scope| {
        let parts = keys.chunks(keys.len().div_ceil(SWEEP_THREAD_COUNT).max(1));
        let threads: Vec<_> = parts.map(|part| scope.spawn(move || sweep_part(part))).collect();
        for event in threads.into_iter().flat_map(|thread| thread.join().expect("a sweep panicked"))
        {
            match event.outcome {
                Outcome::Completed(response) => drop(responses.insert(event.key, response)),
                _ => failures.push(format!("key {}: {event}", event.key)),
            }
        }
    });
    (responses, failures)
}

fn read_keys(recorder: &Recorder, keys: &[Key]) -> (BTreeMap<u64, Response>, Vec<String>) {
    sweep_keys(recorder, keys, Operation::Read)
}

fn check_progress(report: &mut Report, recorder: &Recorder, keys: &[Key], healed_at: Instant) {
    let (_, mut failures) = read_keys(recorder, keys);
    failures.extend(recorder.read_collections());
    // Unused keys, so that the final values of the others survive for the later phases.
    let unused_keys: Vec<_> =
        (0..256).map(|offset| recorder.create_key((1 << 40) + offset)).collect();
    failures.extend(sweep_keys(recorder, &unused_keys, Operation::Delete).1);
    report.require_none("reads and writes work once faults stop", &failures);
    report.add_figure("time to settle and read every key", format!("{:.1?}", healed_at.elapsed()));
}

/// Compares SCAN with reads before and after it. A key that changed between them, by expiry, may be listed or not.
fn check_scan(
    report: &mut Report,
    target: &Target,
    recorder: &Recorder,
    keys: &[Key],
) -> anyhow::Result<()> {
    let (before, _) = read_keys(recorder, keys);
    let (pattern, mut listed) = (format!("{{{}:*", recorder.key_prefix), BTreeSet::new());
    let mut cursor = "0".to_owned();
    for address in target.addresses.iter().copied().map(get_proxy_address).cycle() {
        let reply = target
            .connect(address)?
            .execute(&["SCAN", &cursor, "MATCH", &pattern, "COUNT", "1000"])?;
        let Reply::Array(page) = &reply else { bail!("{address} answered SCAN with {reply:?}") };
        let [next_cursor, Reply::Array(names)] = &page[..] else {
            bail!("{address} sent a malformed SCAN page")
        };
        listed.extend(names.iter().filter_map(Reply::as_text).map(str::to_owned));
        cursor = next_cursor.as_text().unwrap_or("0").to_owned();
        if cursor == "0" {
            break;
        }
    }
    let (after, _) = read_keys(recorder, keys);
    let describe_mismatch = |key: &Key| {
        let response =
            before.get(&key.index).filter(|&response| Some(response) == after.get(&key.index))?;
        let is_listed = listed.contains(&key.name);
        (is_listed == (*response == Response::Value(None)))
            .then(|| format!("key {}: {response:?}, listed: {is_listed}", key.index))
    };
    report.require_none(
        "SCAN lists exactly the keys that exist",
        &keys.iter().filter_map(describe_mismatch).collect::<Vec<_>>(),
    );
    Ok(())
}

/// Damages stored segments while no cache has a copy. The reads join the history, so an older value would show.
fn check_damaged_segments(
    report: &mut Report,
    target: &Target,
    deployment: &Deployment,
    recorder: &Recorder,
    keys: &[Key],
) -> anyhow::Result<()> {
    report.log_progress("damaging stored segments");
    deployment.kill_all_nodes();
    let mut random = SmallRng::seed_from_u64(report.seed);
    for (key, length) in deployment.list_segment_objects() {
        match random.random_range(0..6) {
            0 => deployment.store.delete_object(&key)?,
            1 | 2 if length > 0 => {
                deployment.store.corrupt_object(&key, random.random_range(0..length))?
            }
            _ => {}
        }
    }
    let output = deployment.run_tool(&["verify"])?;
    report.require(
        "P5: `tierkv verify` reports damaged segments",
        !output.status.success(),
        output.status,
    );
    deployment.restart_with_empty_caches()?;
    target.wait_until_settled()?;
    let (responses, failures) = read_keys(recorder, keys);
    let (corrupt, others): (Vec<_>, Vec<_>) =
        failures.into_iter().partition(|failure| failure.ends_with("CORRUPT"));
    report.add_figure(
        "reads after the damage",
        format!("{} answered, {} CORRUPT", responses.len(), corrupt.len()),
    );
    report.require_none("P5: a damaged segment gives no error but CORRUPT", &others);
    let damaged_keys: Vec<_> =
        keys.iter().filter(|key| !responses.contains_key(&key.index)).take(200).cloned().collect();
    let (_, mut failures) = sweep_keys(recorder, &damaged_keys, Operation::Delete);
    failures.extend(read_keys(recorder, &damaged_keys).1);
    report.require_none("P5: ERASE works on a damaged key, which then reads as absent", &failures);
    Ok(())
}

fn check_recorded_history(
    args: &Args,
    report: &mut Report,
    recorder: &Recorder,
) -> anyhow::Result<()> {
    let (events, row_histories) = (&*recorder.events.lock(), recorder.row_histories.lock());
    let count_events =
        |is_match: fn(&Event) -> bool| events.iter().filter(|event| is_match(event)).count();
    let read_count = count_events(|event| event.operation == Operation::Read);
    let write_count =
        count_events(|event| matches!(event.outcome, Outcome::Completed(_))) - read_count;
    let uncertain_count =
        count_events(|event| matches!(event.outcome, Outcome::Indeterminate | Outcome::Unanswered));
    let measured = format!(
        "{read_count} reads, {write_count} acknowledged and {uncertain_count} uncertain writes"
    );
    report.require("the history has reads and writes", read_count > 0 && write_count > 0, measured);
    report.log_progress(format_args!("checking {} events", events.len()));
    let clock_tolerance_us = args.clock_tolerance.as_micros().try_into().unwrap_or(u64::MAX);
    let options = tierkv_history::Options { clock_tolerance_us, ..Default::default() };
    let row_violations =
        row_histories.iter().filter_map(|row| check_row_history(row, &options).err());
    report.add_figure("histories of expiring rows", row_histories.len());
    report.require_none(
        "P2, P3: TTL changes and field expiry are linearizable",
        &Vec::from_iter(row_violations),
    );
    check_collections(report, recorder, &options);
    let violations = check_history(events, &options);
    report.require_none("P1-P5, P7: the history is linearizable", &violations);
    let failed_keys: BTreeSet<_> = violations.iter().map(|violation| violation.event.key).collect();
    write_events(
        &report.directory.join("violations.jsonl"),
        events.iter().filter(|event| failed_keys.contains(&event.key)),
    )?;
    args.history_file.as_ref().map_or(Ok(()), |path| write_events(path, events.iter()))
}

fn check_collections(report: &mut Report, recorder: &Recorder, options: &tierkv_history::Options) {
    let histories = recorder.collection_histories.lock();
    let list_events = || histories.iter().flat_map(|history| &history.events);
    let completed_count = list_events().filter(|event| event.outcome.is_completed()).count();
    let uncertain_count = list_events().filter(|event| event.is_uncertain_write()).count();
    report.require(
        "the histories of collections have acknowledged writes",
        list_events().any(|event| event.outcome.is_completed() && event.operation.id.is_some()),
        format!(
            "{} histories, {completed_count} replies, {uncertain_count} uncertain writes",
            histories.len()
        ),
    );
    let violations = histories
        .iter()
        .filter_map(|history| check_collection_history(&history.events, options).err());
    report.require_none(
        "P1-P3, P7: collections and wide hashes are linearizable",
        &Vec::from_iter(violations),
    );
}

fn write_events<'a>(path: &Path, events: impl Iterator<Item = &'a Event>) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for event in events {
        serde_json::to_writer(&mut file, event)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}
