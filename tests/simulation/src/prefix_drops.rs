//! Drops a prefix beside increments of its keys. A counter shows whether it has restarted, and how often.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::instrument::record_probe;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::replica_reads::read_from_replica;
use crate::resp::Reply;
use crate::tools::Tool;
use crate::world::World;

/// Exceeds the number of increments in a round.
const INITIAL_VALUE: u64 = 1_000_000;

#[derive(Default)]
struct Round {
    /// Each client holds it until its first write has ended.
    initialization: tokio::sync::RwLock<()>,
    is_sent: AtomicBool,
    is_acknowledged: AtomicBool,
    finished: CancellationToken,
}

/// Ends early if the outcome of a write is unknown.
async fn check_counter(
    mut client: Client,
    round: Arc<Round>,
    name: String,
    is_dropped: bool,
) -> Option<()> {
    let tag = client.random.draw(0..client.world.parameters.tag_count);
    let (key, write_share) = (format!("{name}{{t{tag}}}"), client.random.choose(&[0.0, 0.3, 1.0]));
    client.timeout = Duration::from_secs(2);
    let initialization = round.initialization.read().await;
    // A redirect of this read finds the owner.
    client.send_command(tag, &format!("GET {key}")).await;
    let reply = client.send_command(tag, &format!("SET {key} {INITIAL_VALUE}")).await?;
    let mut expected = matches!(reply, Reply::Text(_)).then_some(INITIAL_VALUE)?;
    drop(initialization);
    while !round.finished.is_cancelled() {
        sleep(client.random.draw_duration(5, 100)).await;
        let (is_write, was_acknowledged) =
            (client.random.draw_flag(write_share), round.is_acknowledged.load(Relaxed));
        let command = format!("{} {key}", if is_write { "INCR" } else { "GET" });
        let reply =
            match !is_write && client.world.parameters.has_replicas && client.random.draw_flag(0.5)
            {
                true => read_from_replica(&client.world, &command).await,
                false => client.send_command(tag, &command).await,
            };
        let value = match reply {
            Some(Reply::Integer(value)) => value - 1,
            Some(Reply::Text(text)) => text.parse().expect("the value is a number"),
            Some(Reply::Null) => 0,
            reply if is_write && !reply.as_ref().is_some_and(Reply::is_redirect) => return None,
            _ => continue,
        };
        let may_restart = is_dropped && expected >= INITIAL_VALUE && round.is_sent.load(Relaxed);
        if !(may_restart && value == 0) && (value != expected || (may_restart && was_acknowledged))
        {
            let message = format!(
                "{key} went from {expected} to {value}; was_acknowledged is {was_acknowledged}"
            );
            client.world.failures.report(Check::History, message);
        }
        expected = value + u64::from(is_write);
    }
    Some(())
}

pub async fn run_round(world: &Arc<World>) {
    let (round, mut random) = (Arc::new(Round::default()), world.create_random());
    let number = world.take_timestamp_us();
    let clients = Vec::from_iter((0..6).map(|index| {
        let name = format!("d{number}{}{index}", if index > 0 { ':' } else { '-' });
        world.spawn(check_counter(Client::new(world), round.clone(), name, index > 0))
    }));
    sleep(random.draw_duration(100, 1000)).await;
    // A SET that follows the drop would look like a key that has survived it.
    drop(round.initialization.write().await);
    round.is_sent.store(true, Relaxed);
    let (tool, prefix) = (Tool::new(world), format!("d{number}:"));
    if let Ok(Ok(())) =
        timeout(random.draw_duration(100, 20_000), tool.admin.drop_prefix(&tool, prefix.as_bytes()))
            .await
    {
        record_probe("simulation.drop_acknowledged");
        round.is_acknowledged.store(true, Relaxed);
    }
    sleep(random.draw_duration(300, 2000)).await;
    round.finished.cancel();
    join_all(clients).await;
}

pub async fn run_rounds(world: Arc<World>, stop: CancellationToken) {
    while !stop.is_cancelled() {
        run_round(&world).await;
    }
}
