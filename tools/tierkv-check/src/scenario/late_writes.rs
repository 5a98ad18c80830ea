//! Writes that arrive after a failover, on connections from before it, as retransmissions do.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tierkv_bench::topology::get_tag_slot;
use tierkv_testkit::client::Reply;
use tierkv_testkit::ports::{get_proxy_address, get_shard_address};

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
    /// The node had stopped the writes of the key's namespace before its pause, so no failover was due.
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

fn fetch_key_namespace(target: &Target) -> anyhow::Result<u64> {
    let status = target.connect(target.addresses[0])?.fetch_status()?;
    let slot = u64::from(get_tag_slot(KEY.as_bytes()));
    (status["cluster"]["namespaces"].as_array().into_iter().flatten())
        .find(|entry| entry["slots"]["end"].as_u64() >= Some(slot))
        .and_then(|entry| entry["namespace"].as_u64())
        .context("the status lacks the namespace of the key")
}

/// Returns whether the last ownership event of `namespace` in `log_file` ended its writes.
fn has_stopped_writes(log_file: &Path, namespace: u64) -> anyhow::Result<bool> {
    let log = std::fs::read_to_string(log_file)?;
    let suffix = format!(" a namespace namespace={namespace} ");
    let last_event = log.lines().rev().find_map(|line| {
        let event = line.split_once(&suffix)?.0.rsplit_once(": ")?.1;
        ["serving", "stopped serving", "stopped the writes of"].contains(&event).then_some(event)
    });
    Ok(last_event.is_some_and(|event| event != "serving"))
}

/// Pauses the owner of a key, and deletes the key on its successor. Neither the successor nor, once
/// it has resumed, the former owner may take a write from a connection that predates the pause.
fn send_late_writes(
    report: &Report,
    target: &Target,
    deployment: &Deployment,
) -> anyhow::Result<Attempt> {
    let namespace = fetch_key_namespace(target)?;
    target.wait_until_settled()?;
    let find_owner = |address| {
        Some(target.fetch_topology(address).ok()?.get_owner(get_tag_slot(KEY.as_bytes())))
    };
    let paused = find_owner(target.addresses[0]).context("cannot fetch the topology")?;
    let index = target.addresses.iter().position(|address| *address == paused);
    let index = index.context("an unknown node owns slots")?;
    let survivor = target.addresses[(index + 1) % target.addresses.len()];
    let run_command = |owner: Option<_>, name| match target
        .connect_for_writes(owner?)
        .ok()?
        .execute(&[name, KEY])
    {
        Ok(Reply::Integer(key_count)) => Some(key_count),
        _ => None,
    };
    let connections = target.addresses.iter().map(|address| {
        let mut connection = target.connect_for_writes(*address)?;
        connection.execute(&["PING"]).map(|_| connection)
    });
    let mut connections = connections.collect::<Result<Vec<_>, _>>()?;
    let mut paused_connections = vec![connections.remove(index)];
    // A forwarding port refuses such a write only if its own node has failed (A2, F4).
    for get_address in [get_proxy_address, get_shard_address] {
        let mut connection = target.connect(get_address(paused))?;
        connection.execute(&["PING"])?;
        paused_connections.push(connection);
    }

    report.log_progress(format_args!("late writes: {}", deployment.nodes[index].id));
    deployment.send_signal(index, Signal::STOP);
    let is_deleted = wait_until(RECOVERY_TIMEOUT, || {
        run_command(find_owner(survivor).filter(|owner| *owner != paused), "DEL").is_some()
    });
    // A node may refuse a late write or close its connection. Only the write's effect counts.
    for connection in &mut connections {
        let _ = connection.execute(&["SET", KEY, "1"]);
    }
    let has_planned_move = has_stopped_writes(&deployment.nodes[index].log_file, namespace);
    deployment.send_signal(index, Signal::CONT);
    ensure!(is_deleted, "no successor acknowledged DEL within {RECOVERY_TIMEOUT:?}");
    let has_failback =
        wait_until(FAILBACK_TIMEOUT, || run_command(Some(paused), "EXISTS").is_some());
    for connection in &mut paused_connections {
        let _ = connection.execute(&["SET", KEY, "1"]);
    }

    let mut key_count = None;
    wait_until(RECOVERY_TIMEOUT, || {
        key_count = run_command(find_owner(survivor), "EXISTS");
        key_count.is_some()
    });
    let key_count = key_count.context("no node answered EXISTS")?;
    Ok(Attempt { key_count, has_failback, has_planned_move: has_planned_move? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_event_of_the_namespace_counts() {
        let log_file = tempfile::NamedTempFile::new().unwrap();
        let mut log = String::new();
        for (event, namespace, expected) in [
            ("stopped the writes of", 12, false),
            ("serving", 1, false),
            ("stopped the writes of", 1, true),
            ("serving", 12, true),
            ("stopped serving", 1, true),
            ("serving", 1, false),
        ] {
            log += &format!("INFO module: {event} a namespace namespace={namespace} epoch=1\n");
            std::fs::write(log_file.path(), &log).unwrap();
            assert_eq!(has_stopped_writes(log_file.path(), 1).unwrap(), expected, "{log}");
        }
    }
}
