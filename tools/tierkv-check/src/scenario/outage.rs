//! S1 and P6: the store is unreachable under a full write load.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Serialize;
use serde_json::json;
use tierkv_bench::options::{GeneratorOptions, TrafficOptions};
use tierkv_bench::report::format_counts;
use tierkv_bench::statistics::Summary;
use tierkv_bench::topology::get_tag_slot;
use tierkv_bench::{Generator, PhaseReport};
use tierkv_testkit::client::Reply;

use super::*;
use crate::deployment::DeploymentOptions;
use crate::target::RECOVERY_TIMEOUT;
use crate::{DropGuard, OutageKind, wait_until};

/// A row has one write in flight at a time, for 3 s in the outage, so the hot rows grow with the write rate.
const ROWS_PER_WRITE_RATE: u64 = 4;
const STEADY_DURATION: Duration = Duration::from_secs(10);
const COLD_READ_RATE: u64 = 40;
const DRAIN_LIMIT: Duration = Duration::from_secs(60);
const WRITE_REPLY_LIMIT_MS: f64 = 5000.0;
/// Replies come in order, so the acknowledgement of a write that committed before the outage can wait behind another
/// write's timeout. These first intervals of the outage may hold such replies; [`send_early_writes`] covers them.
const BOUNDARY_INTERVAL_COUNT: usize = 6;
/// The queues count as full once this many intervals in a row have almost only OOM.
const FULL_INTERVAL_COUNT: usize = 3;
const COUNTER_PROBE_COUNT: usize = 8;

#[derive(Serialize)]
struct MemorySample {
    interval_index: usize,
    resident_bytes: Vec<f64>,
}

/// What happened between the start of the outage and the end of the drain.
struct Observations {
    first_index: usize,
    end_index: usize,
    memory: Vec<MemorySample>,
    cold_reads: PhaseReport,
    has_same_owners: bool,
    drain_time: Option<Duration>,
}

pub fn run(args: &Args, report: &mut Report) -> anyhow::Result<()> {
    let (node_count, write_rate) = (get_node_count(args, 40), args.write_rate.unwrap_or(60_000));
    let key_count =
        args.keys.unwrap_or((write_rate * ROWS_PER_WRITE_RATE).clamp(1000, 500_000_000) as u32);
    let count_rows = |node_bytes: u64| {
        (node_bytes * u64::from(node_count) / args.row_size).min(1_000_000_000) as u32
    };
    // The hot rows fit in RAM. The cold rows are twice what a node's unflushed rows and caches can hold.
    let hot_bytes = u64::from(key_count) * args.row_size / u64::from(node_count);
    let memtable_bytes = (args.write_queue_limit.as_u64() / 16).min(64 * MIB);
    let memory_cache_bytes = (3 * hot_bytes).max(16 * MIB);
    let cold_bytes = 2 * (3 * memtable_bytes + hot_bytes + memory_cache_bytes);
    let settings = vec![
        ("memory-cache", format_size(memory_cache_bytes)),
        ("disk-cache", format_size(hot_bytes)),
        ("memtable-size", format_size(memtable_bytes)),
        ("write-queue-limit", args.write_queue_limit.as_u64().to_string()),
        ("threads", if node_count > 4 { "1" } else { "2" }.into()),
    ];
    let options = DeploymentOptions {
        node_count,
        settings,
        has_store_relays: false,
        has_network_relays: false,
    };
    let target = Target::open(args, report, options)?;
    target.get_store()?;
    // Most writes create rows, because a queue may hold repeated writes of one row only once and would never fill.
    let backfill_keys = count_rows(args.write_queue_limit.as_u64() * 3 / 2);
    let data = DataOptions {
        cold_keys: count_rows(cold_bytes),
        backfill_keys,
        ..create_data_options(args, key_count)
    };
    let generator =
        connect_generator(args, &target, data.clone(), create_generator_options(args, &target))?;
    let cold_options = GeneratorOptions {
        threads: 1,
        connections: 256,
        ..create_generator_options(args, &target)
    };
    let cold_reader = connect_generator(args, &target, data.clone(), cold_options)?;
    generator.load_rows(&mut create_progress_logger(report, "load"))?;
    // Two passes, for a cache that admits a row on its second read.
    generator.warm_rows(&mut create_progress_logger(report, "warm"))?;
    let warm = generator.warm_rows(&mut create_progress_logger(report, "warm"))?;

    let traffic = TrafficOptions {
        skew: 0.0,
        absent_share: 0.0,
        ..create_traffic_options(
            args.read_rate.unwrap_or(40_000),
            write_rate,
            "updates=16,deletes=2,backfill=82",
        )
    };
    let (observations, run) = std::thread::scope(|scope| {
        let traffic = BackgroundTraffic::start(scope, &generator, traffic, report, "run");
        std::thread::sleep(STEADY_DURATION);
        let observations =
            observe_outage(args, report, &target, &traffic, &cold_reader, &data.key_prefix)?;
        anyhow::Ok((observations, traffic.finish()?))
    })?;
    check_outage(args, report, &observations, &run.intervals, write_rate);
    check_answers(report, "every answer is right", &[&warm, &run, &observations.cold_reads]);
    report.add_series("intervals", &run.intervals);
    report.add_series("memory", &observations.memory);
    target.check_processes(report);
    if let Some(deployment) = &target.deployment {
        deployment.restart_with_empty_caches()?;
        target.wait_until_settled()?;
    }
    let verify = generator.verify_rows(&mut create_progress_logger(report, "verify"))?;
    check_answers(
        report,
        "INDETERMINATE writes applied fully or not at all, refused ones never",
        &[&verify],
    );
    Ok(())
}

fn observe_outage(
    args: &Args,
    report: &mut Report,
    target: &Target,
    traffic: &BackgroundTraffic<'_>,
    cold_reader: &Generator,
    key_prefix: &str,
) -> anyhow::Result<Observations> {
    let store = target.get_store()?;
    let sample_memory = || {
        let resident_bytes =
            target.collect_info("used_memory_rss").into_iter().collect::<Option<_>>();
        let resident_bytes = resident_bytes.context("a node did not report used_memory_rss")?;
        anyhow::Ok(MemorySample { interval_index: traffic.get_interval_index(), resident_bytes })
    };
    let counters: Vec<_> =
        (0..COUNTER_PROBE_COUNT).map(|index| format!("{key_prefix}once{index}")).collect();
    execute_on_counters(target, &counters, |key| vec!["SET", key, "0"]);
    execute_on_counters(target, &counters, |key| vec!["GET", key]);
    let increment_counters =
        || execute_on_counters(target, &counters, |key| vec!["ONCE", key, key, "INCR", key]);
    let topology = target.fetch_topology(target.addresses[0])?;
    let mut memory = vec![sample_memory()?];

    let duration = args.duration.unwrap_or(Duration::from_secs(20 * 60));
    let fault = if args.outage == OutageKind::Timeout { "timeout" } else { "unavailable" };
    let guard = DropGuard(|| drop(store.clear_faults()));
    store.set_faults(&json!([{"fault": fault}]))?;
    report.log_progress(format_args!("the outage begins: {fault} for {duration:?}"));
    let (first_index, start, totals) =
        (traffic.get_interval_index(), Instant::now(), store.get_totals()?);
    let (first_codes, early_codes, cold_reads) = std::thread::scope(|scope| {
        let cold_traffic = TrafficOptions {
            fetch_width: 1.into(),
            absent_share: 0.0,
            cold_share: 1.0,
            batch_interval: Duration::ZERO,
            ..create_traffic_options(COLD_READ_RATE, 0, "updates=1")
        };
        let cold_traffic =
            BackgroundTraffic::start(scope, cold_reader, cold_traffic, report, "cold");
        let early_writes = scope.spawn(|| send_early_writes(target, key_prefix, duration));
        let first_codes = increment_counters();
        while start.elapsed() < duration {
            memory.push(sample_memory()?);
            std::thread::sleep(Duration::from_secs(2));
        }
        let early_codes = early_writes.join().expect("a write probe panicked");
        anyhow::Ok((first_codes, early_codes, cold_traffic.finish()?))
    })?;
    report.require(
        "no write from the first seconds of the outage is acknowledged",
        early_codes.iter().all(|code| code == "INDETERMINATE" || code == "OOM"),
        format!("{} writes: {:?}", early_codes.len(), BTreeSet::from_iter(&early_codes)),
    );
    let repeat_codes = increment_counters();
    let has_same_owners = target
        .addresses
        .iter()
        .all(|&node| target.fetch_topology(node).is_ok_and(|now| now == topology));
    let request_count: u64 = store.get_totals()?.subtract(&totals).requests.values().sum();
    report.add_figure(
        "store requests per second in the outage",
        request_count / start.elapsed().as_secs().max(1),
    );
    let end_index = traffic.get_interval_index();
    drop(guard);
    report.log_progress("the outage ends");

    // Commits are in order, so a new write is acknowledged only after the queue before it has drained.
    let is_clean =
        |interval: &Summary| interval.counts.writes > 0 && interval.counts.write_errors.is_empty();
    let find_clean_index = || {
        traffic.intervals.lock()[end_index..]
            .windows(5)
            .position(|window| window.iter().all(is_clean))
    };
    wait_until(RECOVERY_TIMEOUT, || find_clean_index().is_some());
    let drain_time = find_clean_index().map(|index| Duration::from_secs(index as u64 + 1));

    let final_replies =
        increment_counters()
            .into_iter()
            .zip(execute_on_counters(target, &counters, |key| vec!["GET", key]));
    let histories: Vec<_> = first_codes.into_iter().zip(repeat_codes).zip(final_replies).collect();
    let queued_count = histories.iter().filter(|((first, _), _)| first == "INDETERMINATE").count();
    let is_right = |((first, repeat), (last, total)): &((String, String), (String, String))| {
        !(first == "INDETERMINATE" && repeat == "OOM") && last == "1" && total == "1"
    };
    report.require(
        "a repeat of a queued request ID never gets OOM and applies once",
        queued_count > 0 && histories.iter().all(is_right),
        match histories
            .iter()
            .find(|history| !is_right(history))
            .or(histories.first().filter(|_| queued_count == 0))
        {
            Some(history) => format!("{history:?}"),
            None => format!("{queued_count} requests"),
        },
    );
    Ok(Observations { first_index, end_index, memory, cold_reads, has_same_owners, drain_time })
}

/// Writes new keys and deletes absent ones in each of the first [`BOUNDARY_INTERVAL_COUNT`] seconds, on connections
/// of their own, so that no reply can be from before the outage. Returns each reply or error code.
fn send_early_writes(target: &Target, key_prefix: &str, outage_duration: Duration) -> Vec<String> {
    let round_count = (BOUNDARY_INTERVAL_COUNT as u64).min(outage_duration.as_secs());
    let send_round = |second: u64| {
        std::thread::sleep(Duration::from_secs(second));
        let keys: Vec<_> = (0..COUNTER_PROBE_COUNT)
            .map(|index| format!("{key_prefix}early{second}-{index}"))
            .collect();
        let absent_keys = Vec::from_iter(keys.iter().map(|key| format!("{key}-absent")));
        std::thread::scope(|scope| {
            let deletes =
                scope.spawn(|| execute_on_counters(target, &absent_keys, |key| vec!["DEL", key]));
            let mut codes = execute_on_counters(target, &keys, |key| vec!["SET", key, "0"]);
            let delete_codes = deletes.join().expect("a write probe panicked");
            // A DEL fails as a cold read does if its filter is not cached.
            codes.extend(delete_codes.into_iter().filter(|code| code != "UNAVAILABLE"));
            codes
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..round_count).map(|second| scope.spawn(move || send_round(second))).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("a write probe panicked"))
            .collect()
    })
}

/// Sends one command per counter, concurrently. Returns each value or error code.
fn execute_on_counters(
    target: &Target,
    counters: &[String],
    create_command: fn(&str) -> Vec<&str>,
) -> Vec<String> {
    let execute = |key: &str| {
        let owner =
            target.fetch_topology(target.addresses[0])?.get_owner(get_tag_slot(key.as_bytes()));
        anyhow::Ok(match target.connect_for_writes(owner)?.execute(&create_command(key))? {
            Reply::Integer(value) => value.to_string(),
            Reply::Error(message) => {
                if message.starts_with("UNAVAILABLE") {
                    eprintln!("a counter probe got {message}");
                }
                tierkv_testkit::resp::get_error_code(message.as_bytes()).to_owned()
            }
            reply => reply.as_text().unwrap_or("nil").to_owned(),
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            counters.iter().map(|key| scope.spawn(move || execute(key))).collect();
        let results =
            threads.into_iter().map(|thread| thread.join().expect("a counter probe panicked"));
        results.map(|result| result.unwrap_or_else(|error| error.to_string())).collect()
    })
}

fn check_outage(
    args: &Args,
    report: &mut Report,
    observations: &Observations,
    intervals: &[Summary],
    write_rate: u64,
) {
    let Observations { first_index, end_index, .. } = *observations;
    let inner_start = (first_index + BOUNDARY_INTERVAL_COUNT).min(end_index);
    let (outage, inner) = (
        sum_counts(&intervals[first_index..end_index]),
        sum_counts(&intervals[inner_start..end_index]),
    );
    let offered_rate =
        inner.write_errors.values().sum::<u64>() / (end_index - inner_start).max(1) as u64;
    report.require(
        "the full write rate is offered",
        offered_rate * 100 >= write_rate * 80,
        format!("{offered_rate}/s"),
    );
    report.require("no write is acknowledged without the store", inner.writes == 0, inner.writes);
    let has_allowed_codes =
        outage.write_errors.keys().all(|code| code == "OOM" || code == "INDETERMINATE");
    let has_expected_codes = has_allowed_codes && outage.write_errors.contains_key("OOM");
    report.require(
        "writes get INDETERMINATE, then OOM",
        has_expected_codes,
        format_counts(&outage.write_errors),
    );
    let slowest_ms = outage.slowest_write_ms;
    report.require(
        "every write is answered within 5 s",
        slowest_ms <= WRITE_REPLY_LIMIT_MS,
        format!("{slowest_ms:.0} ms"),
    );
    let whole = sum_counts(&intervals[first_index..]);
    let measured = format!(
        "{} reads in the outage; errors up to the end of the drain: {}",
        outage.reads,
        format_counts(&whole.read_errors)
    );
    report.require(
        "cached reads are served throughout",
        outage.reads > 0 && whole.read_errors.is_empty(),
        measured,
    );
    let worst_p99_ms = intervals[first_index..end_index]
        .iter()
        .map(|interval| interval.fetch_latency.p99_ms)
        .fold(0.0, f64::max);
    report.add_figure("worst one-second fetch p99 in the outage", format!("{worst_p99_ms:.1} ms"));

    let cold = &observations.cold_reads.total.counts;
    report.require(
        "every cold miss fails within 2 s",
        cold.read_errors.keys().eq(["UNAVAILABLE"]) && cold.slowest_fetch_ms <= READ_LIMIT_MS,
        format!(
            "{}, {} cached, slowest {:.0} ms",
            format_counts(&cold.read_errors),
            cold.reads,
            cold.slowest_fetch_ms
        ),
    );
    report.require(
        "the outage causes no takeover",
        observations.has_same_owners && outage.redirects == 0,
        format!("{} redirects", outage.redirects),
    );
    let drain_time = observations.drain_time;
    let measured =
        drain_time.map_or(format!("not within {RECOVERY_TIMEOUT:?}"), |time| format!("{time:?}"));
    report.require(
        "the queues drain within a minute",
        drain_time.is_some_and(|time| time <= DRAIN_LIMIT),
        measured,
    );
    check_memory(args, report, observations, intervals);
}

fn check_memory(
    args: &Args,
    report: &mut Report,
    observations: &Observations,
    intervals: &[Summary],
) {
    let is_full = |interval: &Summary| {
        let errors = &interval.counts.write_errors;
        errors.get("OOM").is_some_and(|count| count * 100 >= errors.values().sum::<u64>() * 99)
    };
    let mut windows =
        intervals[observations.first_index..observations.end_index].windows(FULL_INTERVAL_COUNT);
    let fill_time_s = windows.position(|window| window.iter().all(is_full));
    let full_index = fill_time_s.map_or(usize::MAX, |time_s| observations.first_index + time_s);
    let samples: Vec<_> =
        observations.memory.iter().filter(|sample| sample.interval_index >= full_index).collect();
    let (Some(fill_time_s), [first, _, ..]) = (fill_time_s, &samples[..]) else {
        return report.require(
            "the queues fill before the outage ends",
            false,
            "lengthen it or lower --write-queue-limit",
        );
    };
    let get_peak =
        |node: usize| samples.iter().map(|sample| sample.resident_bytes[node]).fold(0.0, f64::max);
    let get_max_growth_mb = |baseline: &MemorySample| {
        baseline
            .resident_bytes
            .iter()
            .enumerate()
            .map(|(node, bytes)| (get_peak(node) - bytes) / 1e6)
            .fold(0.0, f64::max)
    };
    let limit_mb = args.write_queue_limit.as_u64() as f64 / 1e6;
    let (total_growth_mb, late_growth_mb) =
        (get_max_growth_mb(&observations.memory[0]), get_max_growth_mb(first));
    let peak_mb = (0..first.resident_bytes.len()).map(get_peak).fold(0.0, f64::max) / 1e6;
    report.add_figure("queues full after", format!("{fill_time_s} s"));
    report.add_figure("peak resident memory of a node", format!("{peak_mb:.0} MB"));
    report.require(
        "resident memory grows by at most 1.25 queue limits plus 32 MB",
        total_growth_mb <= 1.25 * limit_mb + 32.0,
        format!("{total_growth_mb:.0} MB on the worst node, limit {limit_mb:.0} MB"),
    );
    report.require(
        "resident memory is flat after the limit, within 3% of it plus 8 MB",
        late_growth_mb <= 0.03 * limit_mb + 8.0,
        format!("{late_growth_mb:.1} MB on the worst node"),
    );
}
