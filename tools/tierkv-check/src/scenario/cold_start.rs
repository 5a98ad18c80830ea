//! S2: every node restarts with empty caches under load, against a store that limits GETs.

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;
use serde_json::{Value, json};
use tierkv_bench::report::format_counts;
use tierkv_bench::resources::StoreTotals;
use tierkv_bench::statistics::Summary;
use tierkv_bench::topology::get_tag_slot;
use tierkv_bench::{Generator, get_row_key};
use tierkv_testkit::resp::write_command;

use super::*;
use crate::deployment::DeploymentOptions;
use crate::store::count_responses;
use crate::{DropGuard, ThrottleScope, wait_until};

const ROWS_PER_NODE: u32 = 200_000;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// For an operator who restarts an existing cluster.
const RESTART_TIMEOUT: Duration = Duration::from_secs(600);
/// The share of the data that fits the SSD in the reference deployment.
const DISK_CACHE_PERCENT: u64 = 27;
/// The first characters of table keys.
const PARTITION_COUNT: u32 = 16;
/// The hit ratio may fall this far below its earlier maximum and still count as climbing.
const HIT_RATIO_TOLERANCE: f64 = 0.02;

/// Totals over all nodes since their start, from TIERKV STATUS.
#[derive(Clone, Copy, Serialize)]
struct NodeTotals {
    store_requests: u64,
    retries: u64,
    hedges: u64,
    read_hedges: u64,
    /// Lookups that the RAM or the SSD cache answered, and those that neither did.
    cache_hits: u64,
    cache_misses: u64,
}

#[derive(Serialize)]
struct Sample {
    time_s: f64,
    interval_index: usize,
    store: StoreTotals,
    nodes: NodeTotals,
}

pub fn run(args: &Args, report: &mut Report) -> anyhow::Result<()> {
    let (node_count, read_rate) = (get_node_count(args, 40), args.read_rate.unwrap_or(400_000));
    let key_count = args.keys.unwrap_or(ROWS_PER_NODE * u32::from(node_count));
    let node_bytes = u64::from(key_count) * args.row_size / u64::from(node_count);
    let settings = vec![
        ("memory-cache", format_size((node_bytes / 10).max(4 * MIB))),
        ("disk-cache", format_size(node_bytes * DISK_CACHE_PERCENT / 100)),
        ("memtable-size", format_size((node_bytes / 48).min(64 * MIB))),
        ("threads", "1".into()),
    ];
    let options = DeploymentOptions {
        node_count,
        settings,
        has_store_relays: false,
        has_network_relays: false,
    };
    let target = Target::open(args, report, options)?;
    let store = target.get_store()?;
    // The router sends all requests of a prefix to one stand-in, but not those of a group of prefixes.
    ensure!(
        !store.is_sharded() || args.throttle == ThrottleScope::Prefix,
        "unless --throttle is prefix, --store-endpoint must be one stand-in, which enforces --get-limit"
    );
    let data = create_data_options(args, key_count);
    let generator =
        connect_generator(args, &target, data.clone(), create_generator_options(args, &target))?;
    generator.load_rows(&mut create_progress_logger(report, "load"))?;

    let duration = args.duration.unwrap_or(Duration::from_secs(180));
    let traffic =
        create_traffic_options(read_rate, args.write_rate.unwrap_or(read_rate / 100), "updates=1");
    let _guard = DropGuard(|| drop(store.clear_faults()));
    let (samples, run) = std::thread::scope(|scope| {
        let traffic = BackgroundTraffic::start(scope, &generator, traffic, report, "run");
        store.set_faults(&create_throttle_rules(args))?;
        restart_nodes(report, &target)?;
        let (start, mut samples) = (Instant::now(), Vec::new());
        loop {
            let (time_s, interval_index) =
                (start.elapsed().as_secs_f64(), traffic.get_interval_index());
            samples.push(Sample {
                time_s,
                interval_index,
                store: store.get_totals()?,
                nodes: collect_node_totals(&target)?,
            });
            if start.elapsed() >= duration {
                break;
            }
            let sample_end = start + SAMPLE_INTERVAL * samples.len() as u32;
            while Instant::now() < sample_end {
                abandon_reads(&target, &generator, &data.key_prefix, key_count);
                std::thread::sleep(Duration::from_millis(50));
            }
        }
        anyhow::Ok((samples, traffic.finish()?))
    })?;
    ensure!(samples.len() > 2, "--duration must be at least {:?}", 2 * SAMPLE_INTERVAL);
    check_clients(report, &samples, &run.intervals, read_rate);
    check_store_requests(args, report, &samples, &run.intervals, duration);
    check_overlaps(report, &samples);
    check_hit_ratio(report, &samples);
    report.add_series("intervals", &run.intervals);
    report.add_series("samples", &samples);
    store.clear_faults()?;
    let verify = generator.verify_rows(&mut create_progress_logger(report, "verify"))?;
    check_answers(report, "every answer is right", &[&run, &verify]);
    target.check_processes(report);
    Ok(())
}

fn create_throttle_rules(args: &Args) -> Value {
    let create_rule = |key_contains: &str, limit: u32, depth: Option<u32>, character_count: u32| {
        json!({
            "fault": "throttle", "methods": ["GET"], "key_contains": key_contains, "requests_per_second": limit,
            "prefix_depth": depth, "prefix_characters": character_count,
        })
    };
    match args.throttle {
        ThrottleScope::Prefix => json!([create_rule("", args.get_limit, None, 0)]),
        ThrottleScope::Bucket => json!([create_rule("", args.get_limit, Some(0), 0)]),
        // All logs have the same first character. They get as much as all tables together.
        ThrottleScope::Partition => json!([
            create_rule("/table/", args.get_limit, Some(1), 1),
            create_rule("/log/", args.get_limit.saturating_mul(PARTITION_COUNT), Some(1), 1),
        ]),
    }
}

/// Returns once every node is a new process and lists an owner for every slot.
fn restart_nodes(report: &mut Report, target: &Target) -> anyhow::Result<()> {
    let old_ids = target.collect_info("process_id");
    match &target.deployment {
        Some(deployment) => deployment.restart_with_empty_caches()?,
        None => report.log_progress(
            "WAITING: kill every node, remove its cache directory and start it again",
        ),
    }
    let is_restarted = || {
        target
            .collect_info("process_id")
            .iter()
            .zip(&old_ids)
            .all(|(new, old)| new.is_some() && new != old)
    };
    ensure!(
        wait_until(RESTART_TIMEOUT, is_restarted),
        "not every node restarted within {RESTART_TIMEOUT:?}"
    );
    report.log_progress("every node has restarted");
    Ok(())
}

/// Asks for rows, popular ones mostly, and disconnects: a fetch that other clients share then loses its first caller.
fn abandon_reads(target: &Target, generator: &Generator, key_prefix: &str, key_count: u32) {
    let key = get_row_key(key_prefix, f64::from(key_count - 1).powf(rand::random()) as u32);
    let mut command = Vec::new();
    write_command(&mut command, &["GET", &key]);
    let owner = generator.topology.get_topology().get_owner(get_tag_slot(key.as_bytes()));
    target.connect(owner).and_then(|mut client| client.send(&command)).ok();
}

fn collect_node_totals(target: &Target) -> anyhow::Result<NodeTotals> {
    let statuses = target.collect_status()?;
    let sum_field = |pointer: &str| crate::target::sum_status_field(&statuses, pointer);
    Ok(NodeTotals {
        store_requests: ["gets", "puts", "heads", "lists", "deletes"]
            .map(|method| sum_field(&format!("/store/{method}_total")))
            .into_iter()
            .sum::<anyhow::Result<_>>()?,
        retries: sum_field("/store/retries_total")?,
        hedges: sum_field("/store/hedges_total")?,
        read_hedges: sum_field("/store/read_hedges_total")?,
        cache_hits: sum_field("/row_cache/hits_total")? + sum_field("/disk_cache/hits_total")?,
        cache_misses: sum_field("/disk_cache/misses_total")?,
    })
}

fn check_clients(report: &mut Report, samples: &[Sample], intervals: &[Summary], read_rate: u64) {
    // The first sample interval holds the failures of requests that were sent to the killed processes.
    let (first_index, end_index) =
        (samples[1].interval_index, samples[samples.len() - 1].interval_index);
    let counts = sum_counts(&intervals[first_index..end_index]);
    let sent_count = counts.reads
        + counts
            .read_errors
            .iter()
            .filter(|(code, _)| *code != "NOT_SENT")
            .map(|(_, count)| count)
            .sum::<u64>();
    let offered_rate = sent_count / (end_index - first_index).max(1) as u64;
    report.require(
        "the full read rate is offered",
        offered_rate * 100 >= read_rate * 90,
        format!("{offered_rate}/s"),
    );
    let slowest_ms = sum_counts(&intervals[samples[0].interval_index..end_index]).slowest_fetch_ms;
    report.require(
        "no read waits over 2 s",
        slowest_ms <= READ_LIMIT_MS,
        format!("{slowest_ms:.0} ms"),
    );
    let has_allowed_codes = counts.read_errors.keys().all(|code| code == "UNAVAILABLE");
    let measured = format!("{} answered; {}", counts.reads, format_counts(&counts.read_errors));
    report.require("a read that is not served gets UNAVAILABLE", has_allowed_codes, measured);
    let failed_count: u64 = counts.write_errors.values().sum();
    let has_commits =
        intervals[first_index..end_index].iter().all(|interval| interval.counts.writes > 0);
    let measured =
        format!("{} acknowledged; errors: {}", counts.writes, format_counts(&counts.write_errors));
    report.require(
        "commits keep going: every second, and 99% of writes",
        has_commits && failed_count * 99 <= counts.writes,
        measured,
    );
}

fn check_store_requests(
    args: &Args,
    report: &mut Report,
    samples: &[Sample],
    intervals: &[Summary],
    duration: Duration,
) {
    let count_successes = |totals: &StoreTotals| {
        ["table", "log", "manifest", "other"]
            .map(|kind| count_responses(totals, &format!("GET {kind} 2")))
            .iter()
            .sum::<u64>()
    };
    let count_throttled =
        |totals: &StoreTotals| totals.faults.get("throttle").copied().unwrap_or(0);
    let (
        mut throttled_s,
        mut success_count,
        mut throttled_hedge_count,
        mut throttled_request_count,
    ) = (0.0, 0, 0, 0);
    for (earlier, later) in samples.iter().zip(&samples[1..]) {
        let totals = later.store.subtract(&earlier.store);
        // The limit matters while the store refuses GETs and the nodes have more to fetch than they get.
        let has_failed_reads =
            sum_counts(&intervals[earlier.interval_index..later.interval_index]).failed_fetches > 0;
        if count_throttled(&totals) > 0 && has_failed_reads {
            throttled_s += later.time_s - earlier.time_s;
            success_count += count_successes(&totals);
        }
        // The interval with the first refusal also holds the hedges from before it.
        if count_throttled(&totals) > 0
            && count_throttled(&earlier.store) > count_throttled(&samples[0].store)
        {
            throttled_hedge_count += later.nodes.hedges - earlier.nodes.hedges;
            throttled_request_count += later.nodes.store_requests - earlier.nodes.store_requests;
        }
    }
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    let (totals, nodes) = (last.store.subtract(&first.store), last.nodes);
    report.add_figure(
        "store GETs",
        format!(
            "{} successful, {} throttled, {} MB",
            count_successes(&totals),
            count_throttled(&totals),
            totals.bytes_read / 1_000_000
        ),
    );
    if args.throttle != ThrottleScope::Prefix {
        let required_s = (duration.as_secs_f64() / 3.0).min(60.0);
        report.require(
            "throttling lasts 60 s, or a third of a short run",
            throttled_s >= required_s,
            format!("{throttled_s:.0} s"),
        );
        let rate = success_count as f64 / throttled_s;
        let group_count =
            if args.throttle == ThrottleScope::Partition { PARTITION_COUNT } else { 1 };
        let total_limit = f64::from(args.get_limit) * f64::from(group_count);
        let measured = format!("{rate:.0}/s of {total_limit}/s");
        report.require(
            "successful GETs stay above 80% of the limit",
            rate >= 0.8 * total_limit,
            measured,
        );
        let measured = format!("{throttled_hedge_count} of {throttled_request_count} requests");
        report.require(
            "hedges stop under throttling: under 1% of requests",
            throttled_hedge_count * 100 < throttled_request_count,
            measured,
        );
    } else {
        report.add_figure("time with throttling and failed reads", format!("{throttled_s:.0} s"));
    }
    let measured = format!("{} of {} requests", nodes.retries, nodes.store_requests);
    report.require(
        "retries stay under 10% of requests",
        nodes.retries * 10 < nodes.store_requests,
        measured,
    );
}

/// The stand-in cannot tell a hedge from a fetch that should have been merged, so each sample interval may have as
/// many overlaps as it and the interval before it have hedges. Under throttling that is none.
fn check_overlaps(report: &mut Report, samples: &[Sample]) {
    let (mut excess_count, mut unhedged_s) = (0, 0.0);
    for (index, (earlier, later)) in samples.iter().zip(&samples[1..]).enumerate() {
        let earlier_hedge_count =
            index.checked_sub(1).map_or(0, |index| samples[index].nodes.read_hedges);
        let hedge_count = later.nodes.read_hedges - earlier_hedge_count;
        let overlap_count = later.store.overlapping_gets - earlier.store.overlapping_gets;
        excess_count += overlap_count.saturating_sub(hedge_count);
        if hedge_count == 0 {
            unhedged_s += later.time_s - earlier.time_s;
        }
    }
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    let overlap_count = last.store.overlapping_gets - first.store.overlapping_gets;
    let hedge_count = last.nodes.read_hedges;
    report.require(
        "no node has a byte range in flight twice, except for hedges",
        excess_count == 0 && overlap_count <= hedge_count,
        format!(
            "{overlap_count} overlapping GETs, {hedge_count} hedges, {excess_count} unexplained; {unhedged_s:.0} s had no hedge"
        ),
    );
}

fn check_hit_ratio(report: &mut Report, samples: &[Sample]) {
    let get_hit_ratio = |(earlier, later): (&Sample, &Sample)| {
        let hit_count = later.nodes.cache_hits - earlier.nodes.cache_hits;
        hit_count as f64
            / (hit_count + later.nodes.cache_misses - earlier.nodes.cache_misses).max(1) as f64
    };
    let ratios: Vec<f64> = samples.iter().zip(&samples[1..]).map(get_hit_ratio).collect();
    let get_drop =
        |index: usize| ratios[..index].iter().copied().fold(0.0, f64::max) - ratios[index];
    let largest_drop = (0..ratios.len()).map(get_drop).fold(0.0, f64::max);
    let (first, last) = (ratios[0], ratios[ratios.len() - 1]);
    let measured = format!(
        "{:.1}% to {:.1}%, largest drop {:.1} points",
        first * 100.0,
        last * 100.0,
        largest_drop * 100.0
    );
    report.require(
        "the hit ratio climbs steadily",
        last > first && largest_drop <= HIT_RATIO_TOLERANCE,
        measured,
    );
    report.add_series("hit_ratios", &ratios);
}
