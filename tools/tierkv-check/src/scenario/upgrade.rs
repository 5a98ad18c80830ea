//! A rolling upgrade from `--old-binary`, and then `tierkv upgrade`, under checked load through the endpoint.

use anyhow::{Context, ensure};
use tierkv_bench::topology::TopologyWatcher;

use super::*;
use crate::deployment::DeploymentOptions;
use crate::target::RECOVERY_TIMEOUT;
use crate::wait_until;

/// The default time under load after each step.
const STEP_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
enum Step {
    RunOldRelease,
    UpgradeNode(usize),
    KillNode(usize),
    EnableFormat,
}

pub fn run(args: &Args, report: &mut Report) -> anyhow::Result<()> {
    // Small sizes, so that each release flushes, compacts, and reads the other's segments.
    let settings = [
        ("memtable-size", "256KiB"),
        ("memory-cache", "8MiB"),
        ("disk-cache", "128MiB"),
        ("threads", "1"),
    ];
    let options = DeploymentOptions {
        node_count: args.nodes.unwrap_or(4),
        settings: settings.map(|(flag, value)| (flag, value.to_owned())).into(),
        has_store_relays: false,
        has_network_relays: false,
    };
    let target = Target::open(args, report, options)?;
    let deployment = (target.deployment.as_ref().filter(|deployment| deployment.nodes.len() >= 3))
        .context("this scenario starts its own 3 or more nodes")?;
    let data = create_data_options(args, args.keys.unwrap_or(20_000));
    let mut generator =
        connect_generator(args, &target, data, create_generator_options(args, &target))?;
    select_endpoints(&mut generator, &target, None);
    let mut phases = vec![generator.load_rows(&mut create_progress_logger(report, "load"))?];
    let traffic = create_traffic_options(
        args.read_rate.unwrap_or(5000),
        args.write_rate.unwrap_or(500),
        "updates=55,counters=25,deletes=20",
    );

    // While both releases run, a node of each one crashes.
    let steps = [Step::RunOldRelease, Step::UpgradeNode(0), Step::KillNode(1), Step::KillNode(0)];
    let steps = (steps.into_iter().chain((1..deployment.nodes.len()).map(Step::UpgradeNode)))
        .chain([Step::EnableFormat]);
    for step in steps {
        report.log_progress(format_args!("{step:?}"));
        let stopped_index = match step {
            Step::UpgradeNode(index) | Step::KillNode(index) => Some(index),
            Step::RunOldRelease | Step::EnableFormat => None,
        };
        select_endpoints(&mut generator, &target, stopped_index);
        let phase = std::thread::scope(|scope| {
            let traffic =
                BackgroundTraffic::start(scope, &generator, traffic.clone(), report, "upgrade");
            run_step(deployment, step)?;
            wait_until_converged(&target)?;
            std::thread::sleep(args.duration.unwrap_or(STEP_DURATION));
            traffic.finish()
        })?;
        if !matches!(step, Step::KillNode(_)) {
            check_no_failed_request(
                report,
                &format!("{step:?} fails no request"),
                &phase.total.counts,
            );
        }
        phases.push(phase);
    }

    deployment.restart_with_empty_caches()?;
    wait_until_converged(&target)?;
    let verify = generator.verify_rows(&mut create_progress_logger(report, "verify"))?;
    check_no_failed_request(
        report,
        "every row is readable after the loss of all disks",
        &verify.total.counts,
    );
    phases.push(verify);
    check_answers(report, "every answer is right", &Vec::from_iter(&phases));
    target.check_processes(report);
    check_verify_passes(report, deployment)
}

/// Omits the node `stopped_index`, as a load balancer would.
fn select_endpoints(generator: &mut Generator, target: &Target, stopped_index: Option<usize>) {
    let indexes = (0..target.addresses.len()).filter(|index| Some(*index) != stopped_index);
    let endpoints = Vec::from_iter(indexes.map(|index| get_proxy_address(target.addresses[index])));
    generator.topology = TopologyWatcher::create_for_endpoints(&endpoints);
}

fn run_step(deployment: &Deployment, step: Step) -> anyhow::Result<()> {
    match step {
        Step::RunOldRelease => {}
        Step::UpgradeNode(index) => {
            ensure!(
                deployment.terminate_node(index, TERMINATION_TIMEOUT),
                "node {index} did not exit with status 0 on SIGTERM"
            );
            deployment.upgrade_binary(index);
        }
        Step::KillNode(index) => {
            deployment.kill_node(index);
            std::thread::sleep(STEP_DURATION);
        }
        Step::EnableFormat => {
            let output = deployment.run_tool(&["upgrade"])?;
            ensure!(
                output.status.success(),
                "`tierkv upgrade` failed: {}",
                String::from_utf8_lossy(&output.stderr)
            );
        }
    }
    deployment.start_stopped_nodes()
}

fn wait_until_converged(target: &Target) -> anyhow::Result<()> {
    target.wait_until_settled()?;
    let is_converged = || {
        let statuses = target.collect_status();
        statuses.is_ok_and(|statuses| {
            statuses.iter().all(|status| status["cluster"]["is_converged"] == true)
        })
    };
    ensure!(
        wait_until(RECOVERY_TIMEOUT, is_converged),
        "the cluster did not converge within {RECOVERY_TIMEOUT:?}"
    );
    Ok(())
}
