//! A random workload that checks the three ports as a black box, with the default of no direct writes.
//!
//! Its checks use only replies, their times, and the gauge `client_buffer_bytes`.

mod exchange;
mod model;
mod pipelines;
mod ports;
mod read_order;
mod read_streams;
mod scans;
mod workload;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_server::Port;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub use self::model::CommandKind;
pub use self::workload::{Limits, Workload};
use crate::client::Client;
use crate::failure::{Check, FailureLog};
use crate::process::Process;
use crate::random::Random;
use crate::resp::Reply;
use crate::world::{PROGRESS_TIMEOUT, World};
use crate::{Report, nemesis, run_scenario};

const FORWARDING_PORTS: [Port; 2] = [Port::Proxy, Port::Shard];
const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(2);

/// What the clients of one run share.
struct Run {
    world: Arc<World>,
    workload: Workload,
    stop: CancellationToken,
    /// An exceeded limit is reported last, so that it hides no wrong answer.
    limit_failures: FailureLog,
}

/// Runs `workload` with the protocol rule `bug` disabled.
pub fn run_workload(seed: u64, workload: Workload, bug: Option<&'static str>) -> Report {
    run_scenario(seed, workload.parameters.clone(), bug, |world| {
        let (stop, limit_failures) = Default::default();
        run_clients(Arc::new(Run { world, workload, stop, limit_failures }))
    })
}

async fn run_clients(run: Arc<Run>) {
    let world = &run.world;
    world.start_nodes();
    world.wait_until_converged().await;
    if world.parameters.has_replicas {
        sleep(crate::REPLICA_START_TIME).await;
    }
    scans::write_scanned_keys(&run).await;
    let _memory_check = world.spawn(check_client_memory(run.clone()));
    let other_clients = [
        world.spawn(scans::check_scans(run.clone())),
        world.spawn(ports::check_ports(run.clone())),
        world.spawn(read_order::check_read_order(run.clone())),
    ];
    let streams = (world.parameters.has_replicas)
        .then(|| world.spawn(read_streams::check_read_streams(run.clone())));
    let start_client = |_| world.spawn(pipelines::run_client(run.clone()));
    let clients = Vec::from_iter((0..run.workload.client_count).map(start_client));
    nemesis::inject_faults(world, &run.stop).await;
    join_all(other_clients.into_iter().chain(streams)).await;
    let models = join_all(clients).await;
    crate::memory::check_queues_drain(world).await;
    for model in models.into_iter().flatten() {
        pipelines::check_final_values(&run, model).await;
    }
    if let Some(failure) = run.limit_failures.get_failure() {
        world.failures.report(failure.check, failure.message);
    }
}

async fn check_client_memory(run: Arc<Run>) {
    let limit = run.workload.get_max_client_bytes();
    loop {
        sleep(MEMORY_SAMPLE_INTERVAL).await;
        for node in run.world.list_processes().iter().filter_map(|process| process.get_node()) {
            let used_bytes = node.server.get_client_buffer_bytes();
            if used_bytes > limit {
                let message = format!("client_buffer_bytes is {used_bytes} > {limit}");
                return run.limit_failures.report(Check::Memory, message);
            }
        }
    }
}

impl Run {
    fn choose_process(&self, random: &mut Random) -> Option<Arc<Process>> {
        self.world.find_process(random.draw(0..self.world.machines.len()))
    }

    /// Sends `commands` to one of `ports` of a random node, and returns the replies that arrived.
    async fn send_commands(
        &self,
        client: &mut Client,
        ports: &[Port],
        commands: &[String],
    ) -> Vec<Reply> {
        client.port = client.random.choose(ports);
        let Some(process) = self.choose_process(&mut client.random) else { return Vec::new() };
        let replies = client.send_commands(&process, commands).await;
        replies.into_iter().flatten().map(|(reply, _)| reply).collect()
    }

    /// Repeats `commands` on new connections until all succeed.
    async fn complete_commands(&self, commands: &[String]) -> Vec<Reply> {
        let (deadline, mut results) = (Instant::now() + PROGRESS_TIMEOUT, Vec::new());
        while results.len() < commands.len() {
            let (mut client, pending) = (Client::new(&self.world), &commands[results.len()..]);
            let replies = self.send_commands(&mut client, &FORWARDING_PORTS, pending).await;
            let describe = || format!("{:.80}: {:?}", pending[0], replies.first());
            self.world.check_deadline(deadline, describe).await;
            results
                .extend(replies.into_iter().take_while(|reply| !matches!(reply, Reply::Error(_))));
            sleep(Duration::from_millis(20)).await;
        }
        results
    }
}
