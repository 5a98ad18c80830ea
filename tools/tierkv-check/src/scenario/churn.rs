//! S3 and P8: compaction and garbage collection replace segments while nodes are killed at chosen store requests.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tierkv_bench::options::TrafficOptions;
use tierkv_bench::report::format_counts;
use tierkv_bench::statistics::add_count;

use super::*;
use crate::deployment::{CrashPoint, DeploymentOptions};
use crate::store::count_responses;
use crate::wait_until;

const REQUIRED_TABLES_PER_HOUR: f64 = 100_000.0;
const CRASH_POINT_TIMEOUT: Duration = Duration::from_secs(10);
/// Time for a restarted node to own namespaces again, if it was down long enough to lose them.
const CRASH_INTERVAL: Duration = Duration::from_secs(1);
const GARBAGE_TIMEOUT: Duration = Duration::from_secs(180);

pub fn run(args: &Args, report: &mut Report) -> anyhow::Result<()> {
    // Tiny segments give the required number of them with little data. Small caches send reads to the store.
    let settings = [
        ("memtable-size", "256KiB"),
        ("segment-size", "64KiB"),
        ("memory-cache", "4MiB"),
        ("disk-cache", "4MiB"),
        ("gc-grace", "0s"),
        ("threads", "1"),
    ];
    let settings = settings.map(|(flag, value)| (flag, value.to_owned())).into();
    let node_count = args.nodes.unwrap_or(6);
    let target = Target::open(
        args,
        report,
        DeploymentOptions {
            node_count,
            settings,
            has_store_relays: true,
            has_network_relays: false,
        },
    )?;
    let store = target.get_store()?;
    let data = create_data_options(args, args.keys.unwrap_or(60_000));
    let generator =
        connect_generator(args, &target, data, create_generator_options(args, &target))?;
    generator.load_rows(&mut create_progress_logger(report, "load"))?;

    let traffic = create_traffic_options(
        args.read_rate.unwrap_or(1000),
        args.write_rate.unwrap_or(2000),
        "updates=70,deletes=20,counters=10",
    );
    let traffic = TrafficOptions { skew: 0.5, ..traffic };
    let (earlier_totals, start) = (store.get_totals()?, Instant::now());
    let deadline = start + args.duration.unwrap_or(Duration::from_secs(3600));
    let run = std::thread::scope(|scope| {
        let traffic = BackgroundTraffic::start(scope, &generator, traffic, report, "run");
        match &target.deployment {
            Some(deployment) => crash_nodes(report, deployment, deadline)?,
            None => std::thread::sleep(deadline - start),
        }
        traffic.finish()
    })?;
    let (totals, elapsed) = (store.get_totals()?.subtract(&earlier_totals), start.elapsed());
    let table_count = totals.deleted_objects.get("table").copied().unwrap_or(0);
    let hourly_rate = table_count as f64 * 3600.0 / elapsed.as_secs_f64();
    let measured = format!("{table_count} in {elapsed:.0?}, {hourly_rate:.0} per hour");
    report.require(
        "at least 100,000 table segments per hour are replaced and deleted",
        hourly_rate >= REQUIRED_TABLES_PER_HOUR,
        measured,
    );
    let counts = &run.total.counts;
    report.add_figure(
        "reads",
        format!("{} answered; errors: {}", counts.reads, format_counts(&counts.read_errors)),
    );
    report.add_figure(
        "writes",
        format!("{} acknowledged; errors: {}", counts.writes, format_counts(&counts.write_errors)),
    );
    let unsent_count = counts.write_errors.get("NOT_SENT").copied().unwrap_or(0);
    report.require(
        "the generator sends 99% of its writes",
        unsent_count * 99 <= counts.writes,
        format!("{unsent_count} not sent"),
    );
    let table_read_count = count_responses(&totals, "GET table 2");
    let corrupt_count: u64 = [&counts.read_errors, &counts.write_errors]
        .iter()
        .filter_map(|errors| errors.get("CORRUPT"))
        .sum();
    let measured = format!("{corrupt_count} CORRUPT replies, {table_read_count} table GETs");
    report.require(
        "no reader finds a segment missing",
        corrupt_count == 0 && table_read_count > 0,
        measured,
    );
    report.add_figure(
        "table GETs that got 404, as a standby's or a former owner's may",
        count_responses(&totals, "GET table 404"),
    );
    report.add_series("intervals", &run.intervals);

    target.wait_until_settled()?;
    if let Some(deployment) = &target.deployment {
        check_garbage(report, deployment)?;
        check_verify_passes(report, deployment)?;
        deployment.restart_with_empty_caches()?;
        target.wait_until_settled()?;
    }
    let verify = generator.verify_rows(&mut create_progress_logger(report, "verify"))?;
    check_answers(report, "every answer is right", &[&run, &verify]);
    target.check_processes(report);
    Ok(())
}

/// Goes through all crash points in shuffled rounds until `deadline`, and finishes at least one round.
fn crash_nodes(
    report: &mut Report,
    deployment: &Deployment,
    deadline: Instant,
) -> anyhow::Result<()> {
    let (mut points, mut random) = (CrashPoint::list_all(), SmallRng::seed_from_u64(report.seed));
    let mut counts = BTreeMap::new();
    let mut attempt_count = 0;
    while attempt_count < points.len() || Instant::now() < deadline {
        if attempt_count % points.len() == 0 {
            points.shuffle(&mut random);
        }
        let point = points[attempt_count % points.len()];
        attempt_count += 1;
        // A node that owns nothing reaches no point, so the next ones get a turn.
        let first_node = random.random_range(0..deployment.nodes.len());
        for index in (first_node..deployment.nodes.len()).chain(0..first_node) {
            let was_reached = deployment.kill_node_at(index, point, CRASH_POINT_TIMEOUT);
            add_count(&mut counts, &format!("{point:?}"), was_reached.into());
            // Mostly an immediate restart; sometimes one after the takeover.
            std::thread::sleep(Duration::from_secs(if random.random_ratio(1, 4) { 2 } else { 0 }));
            deployment.start_stopped_nodes()?;
            std::thread::sleep(CRASH_INTERVAL);
            if was_reached {
                break;
            }
        }
    }
    let missed: Vec<_> =
        counts.iter().filter(|(_, count)| **count == 0).map(|(point, _)| point).collect();
    let measured = format!(
        "{} kills at {} points; missed: {missed:?}",
        counts.values().sum::<u64>(),
        points.len()
    );
    report.require(
        "nodes are killed at every point between upload, swap and delete",
        missed.is_empty(),
        measured,
    );
    Ok(())
}

fn check_garbage(report: &mut Report, deployment: &Deployment) -> anyhow::Result<()> {
    let count_garbage = || {
        let output: Value =
            serde_json::from_slice(&deployment.run_tool(&["verify", "--json"])?.stdout)?;
        output["unreferenced_objects"]
            .as_u64()
            .context("`tierkv verify --json` has no unreferenced_objects")
    };
    let (start, mut result) = (Instant::now(), Ok(0));
    let is_clean = wait_until(GARBAGE_TIMEOUT, || {
        std::thread::sleep(Duration::from_secs(2));
        result = count_garbage();
        matches!(result, Ok(0))
    });
    let (object_count, garbage_count) = (deployment.list_segment_objects().len(), result?);
    let measured =
        format!("{garbage_count} of {object_count} objects after {:.0?}", start.elapsed());
    report.require("no garbage remains once the cluster is quiet", is_clean, measured);
    Ok(())
}
