//! Seeded random sessions of the table's commands, through the write gate and forwarding. No task may panic,
//! and each request gets one reply. `TIERKV_FUZZ_SEED_COUNT` runs more seeds.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tierkv_commands::{COMMANDS, Command, CommandId, KeyRange};
use tierkv_server::Port;
use tokio::time::{sleep, timeout};

use crate::client::{CLOSED, Client};
use crate::harness::Deployment;

const DEFAULT_SEED_COUNT: u64 = 12;
const PIPELINE_COUNT: usize = 300;
/// They end the session, or change the node or the number of replies.
const EXCLUDED_COMMANDS: [CommandId; 5] =
    [CommandId::Quit, CommandId::Auth, CommandId::Hello, CommandId::Client, CommandId::Tierkv];
const KEYS: [&str; 7] = ["{a}", "{a}", "{a}", "{a}1", "{a}1", "{a}2", "{b}"];
const OPERANDS: &str = "0 0 1 1 1 2 -1 100 1.5 field field value  - + -inf +inf * LEFT RIGHT MIN \
    MAX NX XX GET EX PXAT KEEPTTL PERSIST FIELDS COUNT WITHSCORES BYSCORE LIMIT REPLACE OR NOT BEFORE \
    INCRBY u8 STRING MATCH -9223372036854775808 9223372036854775807";
/// A tab stands for a space.
const SCRIPTS: [&str; 4] = [
    "return\t1",
    "return\tredis.call(unpack(ARGV))",
    "return\tredis.pcall(unpack(ARGV))",
    "error()",
];
const FIXED_REQUESTS: [&str; 6] =
    ["MULTI", "EXEC", "HELLO 3", "HELLO 2", "TIERKV UNBLOCK {a}", "CLIENT SETNAME tierkv-watch"];

thread_local! {
    /// All tasks of a test run on its thread.
    static PANIC_COUNT: Cell<usize> = const { Cell::new(0) };
}

struct Generator(StdRng);

impl Generator {
    fn choose_word(&mut self, words: &[&'static str]) -> &'static str {
        words.choose(&mut self.0).unwrap()
    }

    /// Its first arguments are usually keys where the command expects them.
    fn create_table_command(&mut self) -> String {
        let is_allowed = |command: &&Command| !EXCLUDED_COMMANDS.contains(&command.id);
        let command =
            *Vec::from_iter(COMMANDS.iter().filter(is_allowed)).choose(&mut self.0).unwrap();
        let extra_count =
            if command.arity < 0 { self.0.random_range(0..7_usize).saturating_sub(2) } else { 0 };
        let (operands, mut words) = (Vec::from_iter(OPERANDS.split(' ')), vec![command.name]);
        for index in 1..usize::from(command.arity.unsigned_abs()) + extra_count {
            let is_usually_key = match command.keys {
                KeyRange::None => false,
                KeyRange::First => index == 1,
                KeyRange::FirstTwo => index <= 2,
                KeyRange::All | KeyRange::Pairs => true,
                _ => self.0.random_bool(0.5),
            };
            let is_key = is_usually_key != self.0.random_bool(0.03);
            words.push(self.choose_word(if is_key { &KEYS } else { &operands }));
        }
        words.join(" ")
    }

    fn create_request(&mut self) -> String {
        let key = self.choose_word(&KEYS);
        match self.0.random_range(0..12) {
            0 => self.choose_word(&FIXED_REQUESTS).into(),
            1 => format!("ONCE {key} id{} {}", self.0.random_range(0..500), self.create_request()),
            2 | 3 => {
                let (name, script) =
                    (self.choose_word(&["EVAL", "EVAL_RO"]), self.choose_word(&SCRIPTS));
                let keys = if self.0.random_bool(0.5) { "0".into() } else { format!("1 {key}") };
                format!("{name} {script} {keys} {}", self.create_table_command())
            }
            4 => format!("{} {key}", self.choose_word(&["GET", "DEL", "INCR"])),
            _ => self.create_table_command(),
        }
    }

    fn create_pipeline(&mut self) -> Vec<String> {
        let mut requests = Vec::new();
        for _ in 0..self.0.random_range(1..6) {
            let key = self.choose_word(&KEYS);
            if self.0.random_bool(0.1) {
                requests.push(format!("WATCH {key}"));
            }
            let is_transaction = self.0.random_bool(0.5);
            requests.extend(is_transaction.then(|| "MULTI".into()));
            if is_transaction && self.0.random_bool(0.2) {
                requests.push(format!("ONCE {key} id{}", self.0.random_range(0..500)));
            }
            for _ in 0..self.0.random_range(0..4) {
                requests.push(self.create_request());
            }
            requests.extend(is_transaction.then(|| "EXEC".into()));
        }
        requests.extend(["RESET".into(), "ECHO end".into()]);
        requests
    }
}

/// Some pipelines follow idle time or are abandoned, so that the gate holds and refuses writes.
async fn run_session(connect: impl Fn() -> Client, seed: u64) {
    let (mut generator, mut client) = (Generator(StdRng::seed_from_u64(seed)), connect());
    for _ in 0..PIPELINE_COUNT {
        let requests = generator.create_pipeline();
        if generator.0.random_bool(0.03) {
            sleep(Duration::from_millis(generator.0.random_range(0..1000))).await;
        }
        if generator.0.random_bool(0.05) {
            std::mem::replace(&mut client, connect()).send(&requests).await;
            continue;
        }
        let replies = timeout(Duration::from_secs(60), client.run_pipeline(&requests)).await;
        let is_complete = replies.as_ref().is_ok_and(|replies| {
            replies.last().is_some_and(|reply| reply == "$end") && !replies.contains(&CLOSED.into())
        });
        assert!(is_complete && PANIC_COUNT.get() == 0, "session {seed}: {requests:?}: {replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn random_sessions_get_their_replies_and_cause_no_panic() {
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        PANIC_COUNT.set(PANIC_COUNT.get() + 1);
        previous_hook(info);
    }));
    let seed_count = std::env::var("TIERKV_FUZZ_SEED_COUNT");
    for seed in 0..seed_count.map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap()) {
        let mut deployment = Deployment::default();
        deployment.server_config.allow_flush = seed % 2 == 0;
        deployment.server_config.split_transactions = seed % 3 == 0;
        let nodes: [_; 2] = deployment.start_nodes().await;
        let ports = [Port::Cluster, Port::Proxy, Port::Shard];
        let paths = nodes.iter().flat_map(|node| ports.map(|port| (node, port)));
        let sessions = (seed * 10..).zip(paths).map(|(session_seed, (node, port))| {
            run_session(move || node.connect_to_port(port), session_seed)
        });
        join_all(sessions).await;
        for node in &nodes {
            node.cluster.shut_down().await;
        }
        assert_eq!(PANIC_COUNT.get(), 0, "seed {seed}");
    }
}
