//! `FLUSHALL` beside faults: it removes every earlier write if it succeeds, and never a later one.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use serde_json::json;
use tierkv_testkit::client::Reply;
use tierkv_testkit::ports::get_proxy_address;
use tierkv_testkit::resp::{get_error_code, write_command};

use crate::deployment::Deployment;
use crate::report::Report;
use crate::target::{RECOVERY_TIMEOUT, Target};
use crate::wait_until;

/// Enough keys to cover each namespace with high probability.
const KEY_COUNT: usize = 48;
/// Above `write_timeout`, so that a `FLUSHALL` that is still waiting would have run.
const SETTLE_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug)]
enum FlushFault {
    None,
    /// The receiving node is paused, and the client closes its connection without a reply.
    PausedReceiver,
    /// Another owner is paused until the reply has arrived.
    PausedOwner,
    StoreOutage,
}

/// The nodes must have `allow_flush`. This removes all of the cluster's keys.
pub fn check_flushes(
    report: &mut Report,
    target: &Target,
    deployment: &Deployment,
) -> anyhow::Result<()> {
    use FlushFault::*;
    let ports = [
        ("direct port", target.addresses[0]),
        ("endpoint", get_proxy_address(target.addresses[0])),
    ];
    let cases = [None, PausedReceiver, PausedOwner, StoreOutage]
        .map(|fault| ports.map(|port| (fault, port)));
    for (case_index, (fault, (port_name, receiver))) in cases.into_iter().flatten().enumerate() {
        report.log_progress(format_args!("FLUSHALL on the {port_name}: {fault:?}"));
        let [earlier_keys, later_keys] = ["earlier", "later"].map(|name| {
            Vec::from_iter((0..KEY_COUNT).map(|index| format!("flush-{case_index}-{name}-{index}")))
        });
        target.wait_until_settled()?;
        write_keys(target, &earlier_keys)?;
        let outcome = send_flush(target, deployment, receiver, fault)?;
        write_keys(target, &later_keys)?;
        let remaining_count = count_keys(target, &earlier_keys)?;
        if matches!(fault, PausedReceiver | PausedOwner) {
            (0..2).for_each(|index| deployment.send_signal(index, Signal::CONT));
            std::thread::sleep(SETTLE_DURATION);
        }
        let counts = [count_keys(target, &earlier_keys)?, count_keys(target, &later_keys)?];
        let has_allowed_outcome = match outcome.as_str() {
            "OK" => remaining_count == 0,
            _ if matches!(fault, None) => false,
            "INDETERMINATE" => true,
            _ => remaining_count == KEY_COUNT,
        };
        report.require(
            &format!("FLUSHALL on the {port_name}, {fault:?}: it has the stated effect, and none later"),
            has_allowed_outcome && counts == [remaining_count, KEY_COUNT],
            format!(
                "{outcome}; of {KEY_COUNT} keys, {remaining_count} and then {} earlier ones exist, and {} later ones",
                counts[0], counts[1]
            ),
        );
    }
    Ok(())
}

/// Returns the reply or its error code. A paused node stays paused.
fn send_flush(
    target: &Target,
    deployment: &Deployment,
    receiver: SocketAddr,
    fault: FlushFault,
) -> anyhow::Result<String> {
    let mut connection = target.connect_for_writes(receiver)?;
    connection.execute(&["PING"])?;
    match fault {
        FlushFault::None => {}
        FlushFault::PausedReceiver => {
            deployment.send_signal(0, Signal::STOP);
            let mut command = Vec::new();
            write_command(&mut command, &["FLUSHALL"]);
            connection.send(&command)?;
            return Ok("abandoned".into());
        }
        FlushFault::PausedOwner => deployment.send_signal(1, Signal::STOP),
        FlushFault::StoreOutage => {
            deployment.store.set_faults(&json!([{"fault": "unavailable"}]))?
        }
    }
    let reply = connection.execute(&["FLUSHALL"]);
    deployment.store.clear_faults()?;
    Ok(match reply.context("FLUSHALL got no reply")? {
        Reply::Error(message) => get_error_code(message.as_bytes()).to_owned(),
        reply => reply.as_text().context("the reply to FLUSHALL is not text")?.to_owned(),
    })
}

fn write_keys(target: &Target, keys: &[String]) -> anyhow::Result<()> {
    let replies = execute_on_keys(target, keys, |key| vec!["SET", key, "1"])?;
    ensure!(replies.iter().all(|reply| reply.as_text() == Some("OK")), "SET did not reply OK");
    Ok(())
}

fn count_keys(target: &Target, keys: &[String]) -> anyhow::Result<usize> {
    let replies = execute_on_keys(target, keys, |key| vec!["EXISTS", key])?;
    Ok(replies.iter().filter(|reply| matches!(reply, Reply::Integer(1))).count())
}

/// Repeats each key's command until it succeeds, on the endpoint of a node that is never paused.
fn execute_on_keys(
    target: &Target,
    keys: &[String],
    create_command: fn(&str) -> Vec<&str>,
) -> anyhow::Result<Vec<Reply>> {
    let endpoint = get_proxy_address(target.addresses[2]);
    let execute_until_success = |key: &str| {
        let mut reply = None;
        wait_until(RECOVERY_TIMEOUT, || {
            let result = target
                .connect(endpoint)
                .and_then(|mut client| client.execute(&create_command(key)));
            reply = result.ok().filter(|reply| !matches!(reply, Reply::Error(_)));
            reply.is_some()
        });
        reply.with_context(|| format!("a command did not succeed within {RECOVERY_TIMEOUT:?}"))
    };
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(keys.iter().map(|key| scope.spawn(|| execute_until_success(key))));
        threads.into_iter().map(|thread| thread.join().expect("a key probe panicked")).collect()
    })
}
