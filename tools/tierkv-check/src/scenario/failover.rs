//! Availability under load: the time to take over from a failed node, and a rolling restart without errors.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::Signal;
use tierkv_bench::topology::{Topology, get_tag_slot};
use tierkv_testkit::client::Reply;

use super::*;
use crate::deployment::{DeploymentOptions, NetworkConditions};
use crate::nemesis::Fault;
use crate::target::sum_status_field;
use crate::wait_until;

const FAILOVER_LIMIT: Duration = Duration::from_secs(2);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(30);
const ROUND_COUNT: usize = 3;
/// Probed keys per failed node; enough to cover each of its namespaces with high probability.
const PROBE_KEY_COUNT: usize = 24;

pub fn run(args: &Args, report: &mut Report) -> anyhow::Result<()> {
    let settings = [
        ("memory-cache", "64MiB"),
        ("disk-cache", "64MiB"),
        ("threads", "1"),
        ("allow-flush", "true"),
    ];
    let settings = settings.map(|(flag, value)| (flag, value.to_owned())).into();
    let node_count = args.nodes.unwrap_or(5);
    let target = Target::open(
        args,
        report,
        DeploymentOptions {
            node_count,
            settings,
            has_store_relays: false,
            has_network_relays: true,
        },
    )?;
    let deployment = target
        .deployment
        .as_ref()
        .filter(|_| node_count >= 3)
        .context("this scenario starts its own 3 or more nodes")?;
    let data = create_data_options(args, args.keys.unwrap_or(20_000));
    let generator =
        super::connect_generator(args, &target, data, create_generator_options(args, &target))?;
    generator.load_rows(&mut create_progress_logger(report, "load"))?;
    let traffic = create_traffic_options(
        args.read_rate.unwrap_or(10_000),
        args.write_rate.unwrap_or(1500),
        "updates=60,counters=30,deletes=10",
    );

    let restart = std::thread::scope(|scope| {
        let traffic =
            BackgroundTraffic::start(scope, &generator, traffic.clone(), report, "restart");
        let mut failures = Vec::new();
        for (index, node) in deployment.nodes.iter().enumerate() {
            report.log_progress(format_args!("SIGTERM: {}", node.id));
            failures.extend(
                (!deployment.terminate_node(index, TERMINATION_TIMEOUT)).then_some(&node.id),
            );
            deployment.start_stopped_nodes()?;
            target.wait_until_settled()?;
        }
        report.require_none("every node drains and exits with status 0 on SIGTERM", &failures);
        traffic.finish()
    })?;
    check_no_failed_request(report, "a rolling restart fails no request", &restart.total.counts);
    report.add_figure("fetch latency in the rolling restart", restart.total.fetch_latency);

    let failures = std::thread::scope(|scope| {
        let traffic = BackgroundTraffic::start(scope, &generator, traffic, report, "failover");
        for fault in [Fault::Kill, Fault::Pause, Fault::Isolate] {
            let measure_round = |round| measure_failover(report, &target, deployment, fault, round);
            let times = (0..ROUND_COUNT).map(measure_round).collect::<anyhow::Result<Vec<_>>>()?;
            let name = format!("{fault:?}: other nodes serve the node's slots within 2 s");
            report.require(
                &name,
                times.iter().all(|&time| time <= FAILOVER_LIMIT),
                format!("{times:.2?}"),
            );
        }
        traffic.finish()
    })?;
    let verify = generator.verify_rows(&mut create_progress_logger(report, "verify"))?;
    check_answers(report, "every answer is right", &[&restart, &failures, &verify]);
    check_replicas(report, &target)?;
    late_writes::check_late_writes(report, &target, deployment)?;
    flushes::check_flushes(report, &target, deployment)?;
    target.check_processes(report);
    Ok(())
}

fn check_replicas(report: &mut Report, target: &Target) -> anyhow::Result<()> {
    let statuses = target.collect_status()?;
    let sum_counter = |name| sum_status_field(&statuses, &format!("/engine/replica_{name}_total"));
    let (sample_count, mismatch_count) = (sum_counter("samples")?, sum_counter("mismatches")?);
    report.require(
        "replicas have the rows that their owners sampled",
        sample_count > 0 && mismatch_count == 0,
        format!("{mismatch_count} of {sample_count} differ"),
    );
    report.add_figure("takeovers from a replica", sum_counter("promotions")?);
    Ok(())
}

/// Returns the time from the fault until other nodes have acknowledged a write and a read of every probed key.
fn measure_failover(
    report: &Report,
    target: &Target,
    deployment: &Deployment,
    fault: Fault,
    round: usize,
) -> anyhow::Result<Duration> {
    let topology = target.fetch_topology(target.addresses[0])?;
    let failed = topology.nodes[round % topology.nodes.len()];
    let index = target
        .addresses
        .iter()
        .position(|&address| address == failed)
        .context("an unknown node owns slots")?;
    let survivor = target.addresses[(index + 1) % target.addresses.len()];
    let is_affected = |key: &String| topology.get_owner(get_tag_slot(key.as_bytes())) == failed;
    let keys: Vec<_> = (0..)
        .map(|number| format!("failover-probe-{number}"))
        .filter(is_affected)
        .take(PROBE_KEY_COUNT)
        .collect();
    report.log_progress(format_args!("{fault:?}: {}", deployment.nodes[index].id));
    let start = Instant::now();
    match fault {
        Fault::Kill => deployment.kill_node(index),
        Fault::Pause => deployment.send_signal(index, Signal::STOP),
        _ => {
            let is_blocked = |sender, receiver| (sender == index) != (receiver == index);
            deployment
                .network
                .set_conditions(NetworkConditions::block_links(deployment.nodes.len(), is_blocked));
        }
    }
    std::thread::scope(|scope| {
        for key in &keys {
            let is_served = move || {
                target
                    .fetch_topology(survivor)
                    .is_ok_and(|topology| probe_key(target, &topology, key, failed))
            };
            scope.spawn(move || wait_until(FAILOVER_TIMEOUT, is_served));
        }
    });
    let elapsed = start.elapsed();
    deployment.send_signal(index, Signal::CONT);
    deployment.network.set_conditions(NetworkConditions::default());
    deployment.start_stopped_nodes()?;
    target.wait_until_settled()?;
    Ok(elapsed)
}

fn probe_key(target: &Target, topology: &Topology, key: &str, failed: SocketAddr) -> bool {
    let owner = topology.get_owner(get_tag_slot(key.as_bytes()));
    let write_and_read = || {
        let mut client = target.connect_for_writes(owner)?;
        std::io::Result::Ok([client.execute(&["SET", key, "1"])?, client.execute(&["GET", key])?])
    };
    owner != failed && matches!(write_and_read(), Ok([Reply::Simple(_), Reply::Bulk(_)]))
}
