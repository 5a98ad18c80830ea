//! Sends a pipeline while it reads the replies, and checks each reply and its time.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tierkv_testkit::resp::write_command;
use tokio::io::{AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep, timeout};

use super::model::{Command, Model};
use super::{FORWARDING_PORTS, Run};
use crate::failure::Check;
use crate::process::Process;
use crate::random::Random;
use crate::resp::{Connection, Reply};
use crate::scheduler::RunState;
use crate::world::PROGRESS_TIMEOUT;

const LIBRARIES: [(&str, &str); 5] = [
    ("redis-py", "7.0.0"),
    ("redis-py", "8.0.0"),
    ("ioredis", "5.8.0"),
    ("GlidePy", "2.1.0"),
    ("node-redis", "5.9.0"),
];
/// A waiting client checks at this interval whether its node is paused. It is also the tolerance of a deadline.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Pauses divide some pipelines into batches that are in flight together.
const MEAN_PAUSE_COUNT: f64 = 20.0;
/// Replies of this total size can delay the later reads of their pipeline.
const LARGE_REPLY_BYTES: usize = 16 << 10;

pub struct PipelineConnection {
    receiver: Receiver,
    writer: WriteHalf<DuplexStream>,
}

struct Receiver {
    run: Arc<Run>,
    process: Arc<Process>,
    reader: Connection<ReadHalf<DuplexStream>>,
    random: Random,
    is_slow: bool,
    /// The end of the latest pause of the client or its node. No deadline starts before it.
    resume_time: Instant,
    /// The latest successful reply, which renews the deadlines of writes (A3).
    success_time: Instant,
    /// The latest reply to a write, or with large values, which renews the deadlines of reads (F7).
    read_renewal_time: Instant,
}

impl PipelineConnection {
    /// Connects to a random forwarding port as a random library.
    pub(super) async fn open(run: &Arc<Run>) -> Option<Self> {
        let mut random = run.world.create_random();
        let process = run.choose_process(&mut random)?;
        let (port, buffer_bytes) =
            (random.choose(&FORWARDING_PORTS), random.choose(&[16 << 10, 1 << 20]));
        let mut connection =
            Connection::new(process.connect_with_buffer(port, random.draw(0..2), buffer_bytes)?);
        let (name, version) = random.choose(&LIBRARIES);
        for command in
            [format!("CLIENT SETINFO LIB-NAME {name}"), format!("CLIENT SETINFO LIB-VER {version}")]
        {
            connection.send_commands([&command].into_iter()).await;
            connection.receive_reply().await.filter(|reply| matches!(reply, Reply::Text(_)))?;
        }
        let (reader, writer) = connection.split_stream();
        let (is_slow, now) =
            (random.draw_flag(run.workload.slow_reader_probability), Instant::now());
        let receiver = Receiver {
            run: run.clone(),
            process,
            reader,
            random,
            is_slow,
            resume_time: now,
            success_time: now,
            read_renewal_time: now,
        };
        Some(Self { receiver, writer })
    }

    /// Returns whether every command got a reply.
    pub async fn run_pipeline(&mut self, model: &mut Model, commands: &[Command]) -> bool {
        let requests = Vec::from_iter(commands.iter().map(|command| model.list_arguments(command)));
        let send_times = vec![OnceLock::new(); commands.len()];
        let mut random = self.receiver.run.world.create_random();
        let pause_probability =
            random.choose(&[0.0, 0.0, MEAN_PAUSE_COUNT / commands.len() as f64]).min(0.5);
        let send = async {
            for (arguments, send_time) in requests.iter().zip(&send_times) {
                if random.draw_flag(pause_probability) {
                    sleep(random.draw_duration(1, 40)).await;
                }
                let mut bytes = Vec::new();
                write_command(&mut bytes, arguments);
                if self.writer.write_all(&bytes).await.is_err() {
                    break;
                }
                send_time.get_or_init(Instant::now);
            }
        };
        tokio::join!(biased; send, self.receiver.check_replies(model, commands, &send_times)).1
    }
}

impl Receiver {
    async fn check_replies(
        &mut self,
        model: &mut Model,
        commands: &[Command],
        send_times: &[OnceLock<Instant>],
    ) -> bool {
        let (run, mut is_open) = (self.run.clone(), true);
        for (index, (command, send_time)) in commands.iter().zip(send_times).enumerate() {
            if is_open && self.is_slow && self.random.draw_flag(1.0 / commands.len() as f64) {
                record_probe("pipeline.reader_paused");
                sleep(self.random.draw_duration(20, 4000)).await;
                self.resume_time = Instant::now();
            }
            let reply = if is_open { self.receive_reply().await } else { None };
            let describe = || {
                let reply = format!("{reply:?}");
                format!("command {index} of {}, {:?}: {reply:.160}", commands.len(), command.kind)
            };
            tracing::debug!(process = self.process.id, "{}", describe());
            if let Some(send_time) = send_time.get().filter(|_| is_open) {
                self.check_deadline(command, *send_time, describe);
            }
            if !matches!(reply, None | Some(Reply::Error(_))) {
                self.success_time = Instant::now();
                if (index + 1) * run.workload.value_bytes >= LARGE_REPLY_BYTES {
                    self.read_renewal_time = Instant::now();
                }
            } else if run.workload.requires_success {
                run.limit_failures
                    .report(Check::Progress, format!("a healthy cluster failed {}", describe()));
            }
            if let Err(message) = model.check_reply(command, reply.as_ref()) {
                let is_error = matches!(reply, Some(Reply::Error(_)));
                run.world
                    .failures
                    .report(if is_error { Check::Reply } else { Check::History }, message);
            }
            is_open = reply.is_some();
        }
        is_open
    }

    async fn receive_reply(&mut self) -> Option<Reply> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        loop {
            if let Ok(reply) = timeout(POLL_INTERVAL, self.reader.receive_reply()).await {
                return reply;
            }
            if self.process.get_run_state() == RunState::Paused {
                self.resume_time = Instant::now();
            }
            self.run
                .world
                .check_deadline(deadline, || "the reply to a pipelined command".into())
                .await;
        }
    }

    fn check_deadline(
        &mut self,
        command: &Command,
        send_time: Instant,
        describe: impl Fn() -> String,
    ) {
        let (limits, start_time) = (self.run.workload.limits, send_time.max(self.resume_time));
        let (class, elapsed, limit) = if command.kind.is_read() {
            ("read", start_time.max(self.read_renewal_time).elapsed(), limits.read_timeout)
        } else {
            self.read_renewal_time = Instant::now();
            ("write", start_time.max(self.success_time).elapsed(), limits.write_timeout)
        };
        if elapsed > limit + POLL_INTERVAL {
            let message = format!("a {class} took {elapsed:?} > {limit:?}: {}", describe());
            self.run.limit_failures.report(Check::Deadline, message);
        }
    }
}
