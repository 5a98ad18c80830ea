//! Writes that arrive after a failover, on connections from before it, as retransmissions do.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use serde_json::Value;
use tierkv_bench::topology::get_tag_slot;
use tierkv_testkit::client::Reply;

use crate::deployment::Deployment;
use crate::report::Report;
use crate::target::{RECOVERY_TIMEOUT, Target};
use crate::wait_until;

/// A node on probation can take longer to get its namespace back. It then redirects the late write.
const FAILBACK_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_ATTEMPT_COUNT: usize = 3;
const KEY: &str = "late-write-probe";

struct Attempt {
    key_count: i64,
    has_failback: bool,
    /// The paused node was handing over a namespace, so the key may have moved without a failover.
    has_planned_move: bool,
}

/// A planned move refuses no connection, so an attempt in which one kept the key is repeated.
pub fn check_late_writes(
    report: &mut Report,
    target: &Target,
    deployment: &Deployment,
) -> anyhow::Result<()> {
    let mut attempt = send_late_writes(report, target, deployment)?;
    for _ in 1..MAX_ATTEMPT_COUNT {
        if attempt.key_count != 0 && attempt.has_planned_move {
            report.log_progress(format_args!("late writes: the pause fell into a planned move"));
            attempt = send_late_writes(report, target, deployment)?;
        }
    }
    let Attempt { key_count, has_failback, .. } = attempt;
    report.require(
        "a late write from before a failover does not undo a delete",
        key_count == 0,
        format!(
            "EXISTS returned {key_count}, {} a failback",
            if has_failback { "after" } else { "without" }
        ),
    );
    Ok(())
}

fn count_handovers(target: &Target, address: SocketAddr) -> anyhow::Result<u64> {
    let status = target.connect(address)?.fetch_status()?;
    let count = status.pointer("/cluster/statistics/handovers_total");
    count.and_then(Value::as_u64).context("the status lacks handovers_total")
}

/// Pauses the owner of a key, and deletes the key on its successor. Neither the successor nor, once
/// it has resumed, the former owner may take a write from a connection that predates the pause.
fn send_late_writes(
    report: &Report,
    target: &Target,
    deployment: &Deployment,
) -> anyhow::Result<Attempt> {
    let handover_counts = target.addresses.iter().map(|address| count_handovers(target, *address));
    let handover_counts = handover_counts.collect::<anyhow::Result<Vec<_>>>()?;
    target.wait_until_settled()?;
    let find_owner = |address| {
        Some(target.fetch_topology(address).ok()?.get_owner(get_tag_slot(KEY.as_bytes())))
    };
    let paused = find_owner(target.addresses[0]).context("cannot fetch the topology")?;
    let index = target.addresses.iter().position(|address| *address == paused);
    let index = index.context("an unknown node owns slots")?;
    let survivor = target.addresses[(index + 1) % target.addresses.len()];
    let run_command =
        |owner: Option<_>, name| match target.connect(owner?).ok()?.execute(&[name, KEY]) {
            Ok(Reply::Integer(key_count)) => Some(key_count),
            _ => None,
        };
    let connections = target.addresses.iter().map(|address| {
        let mut connection = target.connect(*address)?;
        connection.execute(&["PING"]).map(|_| connection)
    });
    let mut connections = connections.collect::<Result<Vec<_>, _>>()?;
    let mut paused_connection = connections.remove(index);

    report.log_progress(format_args!("late writes: {}", deployment.nodes[index].id));
    deployment.send_signal(index, Signal::STOP);
    let is_deleted = wait_until(RECOVERY_TIMEOUT, || {
        run_command(find_owner(survivor).filter(|owner| *owner != paused), "DEL").is_some()
    });
    // A node may refuse a late write or close its connection. Only the write's effect counts.
    for connection in &mut connections {
        let _ = connection.execute(&["SET", KEY, "1"]);
    }
    deployment.send_signal(index, Signal::CONT);
    ensure!(is_deleted, "no successor acknowledged DEL within {RECOVERY_TIMEOUT:?}");
    let has_planned_move = count_handovers(target, paused)? > handover_counts[index];
    let has_failback =
        wait_until(FAILBACK_TIMEOUT, || run_command(Some(paused), "EXISTS").is_some());
    let _ = paused_connection.execute(&["SET", KEY, "1"]);

    let mut key_count = None;
    wait_until(RECOVERY_TIMEOUT, || {
        key_count = run_command(find_owner(survivor), "EXISTS");
        key_count.is_some()
    });
    let key_count = key_count.context("no node answered EXISTS")?;
    Ok(Attempt { key_count, has_failback, has_planned_move })
}
