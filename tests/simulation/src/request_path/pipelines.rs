//! Clients that send random pipelines to the forwarding ports.

use std::sync::Arc;
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep, sleep_until};

use super::Run;
use super::exchange::PipelineConnection;
use super::model::{COUNTER_INTERVAL, Command, CommandKind, Model};
use crate::failure::Check;
use crate::random::Random;

/// Written values differ by at least this, so that increments do not turn one into another.
const VALUE_INTERVAL: u64 = 100_000;

/// Returns the model of each connection. A new connection has new keys, because the unanswered writes of
/// the previous one can still apply.
pub(super) async fn run_client(run: Arc<Run>) -> Vec<Model> {
    let (mut random, mut models) = (run.world.create_random(), Vec::new());
    while !run.stop.is_cancelled() {
        sleep(random.draw_duration(10, 100)).await;
        let Some(mut connection) = PipelineConnection::open(&run).await else { continue };
        let mut model = Model::new(&run.workload, run.world.take_timestamp_us());
        let mut commands = create_command_per_key(&run, CommandKind::Set);
        let mut next_time = Instant::now();
        while connection.run_pipeline(&mut model, &commands).await && !run.stop.is_cancelled() {
            if commands.len() > 1000 {
                record_probe("pipeline.long_pipeline_answered");
            }
            sleep_until(next_time.max(Instant::now() + random.draw_duration(20, 700))).await;
            let size_bytes;
            (commands, size_bytes) = draw_pipeline(&run, &mut random);
            next_time = Instant::now()
                + Duration::from_secs_f64(
                    size_bytes as f64 / run.workload.max_pipeline_bytes as f64,
                );
        }
        models.push(model);
    }
    models
}

fn create_command_per_key(run: &Run, kind: CommandKind) -> Vec<Command> {
    let create_command = |key| Command { kind, keys: vec![key], value: take_value(run) };
    (0..run.workload.key_count).map(create_command).collect()
}

fn take_value(run: &Run) -> u64 {
    run.world.take_timestamp_us() * VALUE_INTERVAL
}

/// Returns reads, writes or both, and the size of their keys' values.
fn draw_pipeline(run: &Run, random: &mut Random) -> (Vec<Command>, usize) {
    let workload = &run.workload;
    let mut kinds = workload.command_kinds.clone();
    if random.draw_flag(0.7) {
        let is_read = random.choose(&kinds).is_read();
        kinds.retain(|kind| kind.is_read() == is_read);
    }
    let length =
        random.draw_size(workload.max_pipeline_length.div_ceil(20), workload.max_pipeline_length);
    let (mut commands, mut size_bytes) = (Vec::new(), 0);
    while commands.len() < length && size_bytes < workload.max_pipeline_bytes {
        let (kind, mut first_key) = (random.choose(&kinds), random.draw(0..workload.key_count));
        if kind == CommandKind::Increment {
            first_key -= first_key % COUNTER_INTERVAL;
        }
        let key_count = if kind.has_several_keys() {
            random.draw(1..=workload.max_command_key_count)
        } else {
            1
        };
        let keys = (first_key..first_key + key_count).map(|key| key % workload.key_count).collect();
        commands.push(Command { kind, keys, value: take_value(run) });
        size_bytes += key_count * workload.value_bytes;
    }
    (commands, size_bytes)
}

/// Reads the keys of `model` after all faults, which shows a refused write that applied late.
pub(super) async fn check_final_values(run: &Run, mut model: Model) {
    let reads = create_command_per_key(run, CommandKind::Get);
    let commands = Vec::from_iter(reads.iter().map(|read| model.list_arguments(read).join(" ")));
    for (read, reply) in reads.iter().zip(run.complete_commands(&commands).await) {
        if let Err(message) = model.check_reply(read, Some(&reply)) {
            run.world.failures.report(Check::History, format!("after the faults, {message}"));
        }
    }
}
