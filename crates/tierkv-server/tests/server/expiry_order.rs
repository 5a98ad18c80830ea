//! Data that expires while writes to it wait for their commit.

use std::time::Duration;

use futures::future::join_all;
use tierkv_commands::{
    MemoryKeyspace, OwnedArguments, Protocol, ReplyWriter, execute, resolve_command,
};
use tierkv_runtime::Env;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule};
use tierkv_testkit::exact_reply::ExactReply;
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::{Deployment, Node};

/// The interval between two events of a test.
pub const STEP: Duration = Duration::from_millis(200);
const STEP_MS: u64 = STEP.as_millis() as u64;

/// Three nodes, so that witnesses confirm an expiry while the first node's commits are paused.
pub struct Fixture {
    env: Env,
    pub nodes: [Node; 3],
    /// A hash tag of the first node.
    pub tag: String,
}

impl Fixture {
    pub async fn start(row_cache_bytes: usize) -> Self {
        let env = Env::for_test(1);
        let deployment =
            Deployment { env: Some(env.clone()), row_cache_bytes, ..Deployment::default() };
        let nodes = deployment.start_nodes().await;
        Self { env, tag: nodes[0].find_owned_key(), nodes }
    }

    pub fn pause_commits(&self, duration: Duration) {
        for namespace in self.nodes[0].cluster.list_owned_namespaces() {
            namespace.pause_commits(duration);
        }
    }

    /// Runs `commands` on a new connection after `delay`. `@` stands for the hash tag.
    pub async fn run_pipeline(&self, delay: Duration, commands: &[&str]) -> Vec<String> {
        sleep(delay).await;
        let commands = commands.iter().map(|command| command.replace('@', &self.tag));
        self.nodes[0].connect().run_pipeline(&Vec::from_iter(commands)).await
    }
}

#[derive(Clone, Debug)]
struct Call {
    command: String,
    /// The command was sent at this time, so its reply must hold no data that expired earlier.
    start_ms: u64,
    reply: String,
}

fn execute_on_model(model: &mut MemoryKeyspace, command: &str) -> String {
    let (arguments, mut reply) = (OwnedArguments::from_iter(command.split(' ')), Vec::new());
    let command = resolve_command(arguments.view()).unwrap();
    execute(command, arguments.view(), model, &mut ReplyWriter::new(&mut reply, Protocol::Resp2));
    let parsed = futures::FutureExt::now_or_never(ExactReply::read_async(&mut &reply[..]));
    format!("{:#}", parsed.unwrap().unwrap())
}

/// Returns whether some interleaving of `pipelines` and of the clock's steps, followed by
/// `final_calls`, gives the recorded replies.
fn has_serial_order(model: &MemoryKeyspace, pipelines: [&[Call]; 2], final_calls: &[Call]) -> bool {
    let try_call = |model: &mut MemoryKeyspace, call: &Call| {
        let mut current_model = model.clone();
        current_model.time_ms = model.time_ms.max(call.start_ms);
        [model, &mut current_model].map(|model| execute_on_model(model, &call.command))
            == [&*call.reply; 2]
    };
    let try_pipeline = |index: usize| {
        let (mut model, mut pipelines) = (model.clone(), pipelines);
        pipelines[index].split_off_first().is_some_and(|call| try_call(&mut model, call))
            && has_serial_order(&model, pipelines, final_calls)
    };
    let mut later_model = model.clone();
    if try_pipeline(0) || try_pipeline(1) {
        true
    } else if model.time_ms < final_calls[0].start_ms {
        later_model.time_ms += 2 * STEP_MS;
        has_serial_order(&later_model, pipelines, final_calls)
    } else {
        pipelines.iter().all(|calls| calls.is_empty())
            && final_calls.iter().all(|call| try_call(&mut later_model, call))
    }
}

/// In a command, `@` stands for the key, and `T1` and `T2` for two expiry times.
struct Workload {
    setup: &'static [&'static str],
    writes: &'static [&'static str],
    read_pairs: &'static [[&'static str; 2]],
    final_reads: &'static [&'static str],
}

/// Queues `writes[0]` before `T1` and `writes[1]` before `T2`, reads after `T2`, and then commits.
async fn check_case(fixture: &Fixture, workload: &Workload, key: String, writes: [&[&str]; 2]) {
    let (start_time, start_ms) = (Instant::now(), fixture.env.get_unix_ms());
    let get_step_ms = |step: u32| start_ms + u64::from(step) * STEP_MS;
    let expand = |command: &&str| {
        (command.replace('@', &key).replace("T1", &get_step_ms(3).to_string()))
            .replace("T2", &get_step_ms(5).to_string())
    };
    let record_calls = async |parts: Vec<(u32, &[&str])>| {
        let (mut client, mut calls) = (fixture.nodes[0].connect(), Vec::new());
        for (step, commands) in parts {
            sleep_until(start_time + step * STEP).await;
            for command in commands.iter().map(expand) {
                client.send(&[&command]).await;
                calls.push(Call { command, start_ms: get_step_ms(step), reply: String::new() });
            }
        }
        for call in &mut calls {
            call.reply = client.receive().await;
        }
        calls
    };
    let (mut model, mut watcher) = (MemoryKeyspace::new(start_ms), fixture.nodes[0].connect());
    for call in record_calls(vec![(0, workload.setup)]).await {
        assert_eq!(execute_on_model(&mut model, &call.command), call.reply);
    }
    assert_eq!(watcher.call(&expand(&"WATCH @")).await, "+OK");
    let readers = workload.read_pairs.iter().map(|reads| record_calls(vec![(6, reads)]));
    let (write_calls, read_calls) =
        tokio::join!(record_calls(vec![(2, writes[0]), (4, writes[1])]), join_all(readers));
    let final_calls = record_calls(vec![(6, workload.final_reads)]).await;
    for read_calls in read_calls {
        assert!(
            has_serial_order(&model, [&write_calls, &read_calls], &final_calls),
            "no serial order explains {write_calls:?}, {read_calls:?} and {final_calls:?}"
        );
    }
    let replies = watcher.run_pipeline(&["MULTI", &expand(&"EXISTS @"), "EXEC"]).await;
    assert_eq!(replies[2], "*null", "the watch survived {write_calls:?}");
}

/// Checks every sequence of up to three writes, with `T1` at each point of it.
async fn check_all_sequences(workload: Workload) {
    const CONCURRENT_CASE_COUNT: usize = 200;
    let (fixture, mut cases, mut sequences) =
        (Fixture::start(64 << 20).await, Vec::new(), vec![Vec::new()]);
    for length in 1..=3 {
        let extend = |sequence: Vec<&'static str>| {
            workload.writes.iter().map(move |write| [&sequence[..], &[write]].concat())
        };
        sequences = sequences.into_iter().flat_map(extend).collect();
        for sequence in &sequences {
            cases.extend((0..=length).map(|split_index| (sequence.clone(), split_index)));
        }
    }
    for chunk in Vec::from_iter(cases.iter().enumerate()).chunks(CONCURRENT_CASE_COUNT) {
        let checks = chunk.iter().map(|(index, (sequence, split_index))| {
            let key = format!("{}{index}", fixture.tag);
            check_case(&fixture, &workload, key, sequence.split_at(*split_index).into())
        });
        tokio::join!(join_all(checks), async {
            sleep(STEP).await;
            fixture.pause_commits(6 * STEP);
        });
    }
}

#[tokio::test(start_paused = true)]
async fn queued_writes_and_field_expiry_have_a_serial_order() {
    check_all_sequences(Workload {
        setup: &["HSET @ a 1", "HSETEX @ PXAT T1 FIELDS 1 b 1"],
        writes: &[
            "HDEL @ a",
            "HINCRBY @ a 1",
            "HINCRBY @ b 1",
            "HPERSIST @ FIELDS 1 b",
            "HPEXPIREAT @ T2 FIELDS 1 b",
            "PEXPIREAT @ 9000000000000",
            "HKEYS @",
        ],
        read_pairs: &[["HGETALL @", "HGET @ a"], ["HGET @ b", "HGET @ a"], ["EXISTS @", "HLEN @"]],
        final_reads: &["HGETALL @", "PEXPIRETIME @"],
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn queued_writes_and_key_expiry_have_a_serial_order() {
    check_all_sequences(Workload {
        setup: &["SET @ 1 PXAT T1"],
        writes: &[
            "INCR @",
            "PERSIST @",
            "PEXPIREAT @ T2",
            "SET @ 5 PXAT T2",
            "SET @ 7 XX",
            "DEL @",
        ],
        read_pairs: &[["GET @", "PEXPIRETIME @"]],
        final_reads: &["GET @", "PEXPIRETIME @"],
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn write_that_only_finds_data_expired_fails_exactly_the_watches_from_before_the_expiry() {
    let fixture = Fixture::start(1 << 20).await;
    for (setup, write) in [
        (&["SET @ 1 PX 200"][..], "PERSIST @"),
        (&["HSET @ a 1", "HSETEX @ PX 200 FIELDS 1 b 1"], "HPERSIST @ FIELDS 1 b"),
    ] {
        fixture.run_pipeline(STEP, setup).await;
        let mut watchers = ["*null", "*[:0]"].map(|reply| (fixture.nodes[0].connect(), reply));
        for (watcher, _) in &mut watchers {
            assert_eq!(watcher.call(&format!("WATCH {}", fixture.tag)).await, "+OK");
            sleep(STEP).await;
        }
        fixture.run_pipeline(Duration::ZERO, &[write]).await;
        for (mut watcher, expected) in watchers {
            let commands = ["MULTI", &format!("EXISTS {}other", fixture.tag), "EXEC"];
            assert_eq!(watcher.run_pipeline(&commands).await[2], expected, "{write}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn key_with_two_queued_renewals_is_not_reported_expired() {
    let fixture = Fixture::start(1 << 20).await;
    fixture.run_pipeline(STEP, &["SET @ value PX 300"]).await;
    fixture.pause_commits(5 * STEP);
    let replies = join_all([
        fixture.run_pipeline(Duration::ZERO, &["PEXPIRE @ 500"]),
        fixture.run_pipeline(2 * STEP, &["PEXPIRE @ 60000"]),
        fixture.run_pipeline(3 * STEP, &["GET @"]),
        // This fills a batch, so that the renewals are in different ones.
        fixture.run_pipeline(STEP, &["SETRANGE @large 5000000 x"]),
    ]);
    assert_eq!(replies.await.concat()[..3], [":1", ":1", "$value"]);
}

#[tokio::test(start_paused = true)]
async fn read_behind_one_that_waits_for_a_commit_does_not_return_older_data() {
    for row_cache_bytes in [1 << 20, 0] {
        let fixture = Fixture::start(row_cache_bytes).await;
        for reads in
            [&["HKEYS @", "HGET @ a"][..], &["MULTI", "HKEYS @", "GET @other", "EXEC", "HGET @ a"]]
        {
            let setup = ["SET @other 1", "HSET @ a 1", "HSETEX @ PX 600 FIELDS 1 b 1"];
            fixture.run_pipeline(STEP, &setup).await;
            fixture.nodes[0].cluster.list_owned_namespaces()[0].flush_memtable().await.unwrap();
            fixture.pause_commits(5 * STEP);
            let (write_replies, replies) = tokio::join!(
                fixture.run_pipeline(Duration::ZERO, &["HPERSIST @ FIELDS 1 b", "HDEL @ a"]),
                fixture.run_pipeline(3 * STEP, reads),
            );
            assert_eq!(write_replies, ["*[:1]", ":1"]);
            let [.., first, second] = &replies[..] else { unreachable!() };
            assert!(first.contains("*[$b]") && second == "$null", "{replies:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lease_is_not_reported_expired_before_the_transaction_that_it_guarded_is_visible() {
    let fixture = Fixture::start(1 << 20).await;
    fixture.run_pipeline(STEP, &["SET @lease 1 PX 200", "SET @balance old"]).await;
    fixture.pause_commits(3 * STEP);
    let transaction = ["WATCH @lease", "MULTI", "SET @balance new", "EXEC"];
    let read_separately = async |lease_read: &[&str]| {
        let lease_reply = fixture.run_pipeline(2 * STEP, lease_read).await.pop().unwrap();
        [lease_reply, fixture.run_pipeline(Duration::ZERO, &["GET @balance"]).await.remove(0)]
    };
    let (transaction_replies, joint_replies, plain_replies, watched_replies) = tokio::join!(
        fixture.run_pipeline(Duration::ZERO, &transaction),
        fixture.run_pipeline(2 * STEP, &["MGET @lease @balance", "GET @balance"]),
        read_separately(&["GET @lease"]),
        read_separately(&["WATCH @other", "MULTI", "GET @lease", "EXEC"]),
    );
    assert_eq!(transaction_replies[3], "*[+OK]");
    assert_eq!(joint_replies, ["*[$null $new]", "$new"]);
    assert_eq!([plain_replies, watched_replies], [["$null", "$new"], ["*[$null]", "$new"]]);
}

#[tokio::test(start_paused = true)]
async fn pipelined_reads_that_wait_for_one_commit_share_their_timeout() {
    let fixture = Fixture::start(1 << 20).await;
    fixture.run_pipeline(STEP, &["HSET @ a 1", "HSETEX @ PX 200 FIELDS 1 b 1"]).await;
    fixture.pause_commits(100 * STEP);
    let mut writer = fixture.nodes[0].connect();
    writer.send(&[format!("HPERSIST {} FIELDS 1 b", fixture.tag)]).await;
    sleep(STEP).await;
    let reads = (0..20).map(|index| format!("HGET {} {}", fixture.tag, ["b", "a"][index % 2]));
    let reads = Vec::from_iter(reads);
    for mut client in [fixture.nodes[0].connect(), fixture.nodes[1].connect_to_port(Port::Proxy)] {
        let start_time = Instant::now();
        let replies = client.run_pipeline(&reads).await;
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        for pair in replies.chunks(2) {
            assert!(pair[0].starts_with("-UNAVAILABLE") && pair[1] == "$1", "{replies:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn read_that_waits_for_a_commit_does_not_move_a_later_write_before_an_expiry() {
    // The second row's write shares the batch that the read waits for, or follows it.
    for (other_key, is_batch_shared) in [("@", false), ("@other", true)] {
        let fixture = Fixture::start(1 << 20).await;
        let expand = |command: &str| command.replace('#', other_key);
        let setup =
            ["HSETEX @ PX 200 FIELDS 1 a 1", "HSETEX # PX 500 FIELDS 1 b 1", "HSET # c old"];
        fixture.run_pipeline(STEP, &setup.map(expand).each_ref().map(String::as_str)).await;
        fixture.nodes[0].backend.set_client_faults([Fault::Latency(2 * STEP).into()]);
        let run_commands = async |delay_ms: u64, commands: &[&str]| {
            let commands = Vec::from_iter(commands.iter().copied().map(expand));
            let commands = Vec::from_iter(commands.iter().map(String::as_str));
            fixture.run_pipeline(Duration::from_millis(delay_ms), &commands).await.pop().unwrap()
        };
        let later_reads =
            (400..1200).step_by(20).map(|delay_ms| run_commands(delay_ms, &["HMGET # b c"]));
        let (_, _, first_reply, later_replies) = tokio::join!(
            run_commands(0, &["HPERSIST @ FIELDS 1 a"]),
            run_commands(if is_batch_shared { 0 } else { 150 }, &["HSET # c new"]),
            run_commands(250, &["MULTI", "HGET @ a", "HMGET # b c", "EXEC"]),
            join_all(later_reads),
        );
        assert!(first_reply.starts_with("*[$1 *["), "{first_reply}");
        assert!(
            !first_reply.contains("$1 $new")
                || later_replies.iter().all(|reply| reply != "*[$null $old]"),
            "{other_key}: {first_reply} and {later_replies:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn pipelined_reads_of_a_sliding_window_wait_for_the_same_commit() {
    let fixture = Fixture::start(1 << 20).await;
    let add_field = async |index: u32| {
        let write = format!("HSETEX @ PX 200 FIELDS 1 f{index} 1");
        fixture.run_pipeline(index * STEP / 20, &["MULTI", &write, "HLEN @", "EXEC"]).await
    };
    let read_window = async {
        let start_time = Instant::now() + 5 * STEP + STEP / 3;
        let replies = fixture.run_pipeline(5 * STEP + STEP / 3, &["HLEN @"; 100]).await;
        assert!(replies.iter().all(|reply| reply.starts_with(':')), "{replies:?}");
        assert!(start_time.elapsed() < 2 * STEP, "{:?}", start_time.elapsed());
    };
    tokio::join!(join_all((0..400).map(add_field)), read_window);
}

#[tokio::test(start_paused = true)]
async fn read_timeout_of_the_client_bounds_the_wait_for_a_commit() {
    let fixture = Fixture::start(1 << 20).await;
    fixture.run_pipeline(STEP, &["SET @lease 1 PX 100", "SET @balance old PX 200"]).await;
    fixture.pause_commits(5 * STEP);
    let transaction = ["WATCH @lease", "MULTI", "SET @balance new", "EXEC"];
    let reads = ["@lease", "@balance"].map(async |key| {
        fixture.run_pipeline(STEP, &["CLIENT READTIMEOUT 20", &format!("GET {key}")]).await
    });
    let (_, replies) =
        tokio::join!(fixture.run_pipeline(Duration::ZERO, &transaction), join_all(reads));
    assert!(replies.iter().all(|replies| replies[1].starts_with("-UNAVAILABLE")), "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn expiry_of_a_renewed_key_does_not_expose_part_of_a_multi_key_write() {
    for (writes, expected) in [
        (&["PERSIST @a", "DEL @a @b"][..], "*[$null $null]"),
        (&["PERSIST @a", "MSET @a new @b new", "DEL @a"], "*[$null $new]"),
    ] {
        let fixture = Fixture::start(1 << 20).await;
        fixture.run_pipeline(STEP, &["SET @a old PX 200", "SET @b old"]).await;
        fixture.pause_commits(3 * STEP);
        let (write_replies, read_replies) = tokio::join!(
            fixture.run_pipeline(Duration::ZERO, writes),
            fixture.run_pipeline(2 * STEP, &["MGET @a @b"]),
        );
        assert_eq!(write_replies[0], ":1");
        assert_eq!(read_replies, [expected], "{writes:?}");
    }
}

/// In each case the last command of `witness` sees the new `state` or follows its write, and sees the
/// lease alive. So no other client may see the lease expired, and then the old `state`.
#[tokio::test(start_paused = true)]
async fn expiry_follows_every_write_that_a_multi_key_request_orders_before_it() {
    let hash_writes = [
        "MULTI",
        "HSET @row a 1",
        "SET @state new",
        "EXEC",
        "MULTI",
        "HDEL @row a",
        "HGET @row lease",
        "EXEC",
    ];
    let unchanged_row = ["MULTI", "SET @state new", "PERSIST @row", "EXEC", "HGET @row lease"];
    let read_chain = ["MULTI", "SET @state new", "PERSIST @absent", "EXEC", "MGET @absent @b"];
    let cases: [(&[&str], &[&str], _, _); 5] = [
        (&unchanged_row, &[], "$1", "HGET @row lease"),
        (&read_chain, &[], "*[$null $1]", "GET @b"),
        (&["PEXPIRE @a 500", "SET @state new"], &["MGET @a @state"], "*[$1 $new]", "GET @a"),
        (&["PERSIST @a", "SET @state new"], &["MGET @a @b @state"], "*[$1 $1 $new]", "GET @b"),
        (&hash_writes, &[], "*[:1 $1]", "HGET @row lease"),
    ];
    let mut stale_reads = Vec::new();
    for (writes, witness, expected, lease_read) in cases {
        let fixture = Fixture::start(1 << 20).await;
        let setup = [
            "SET @a 1 PX 200",
            "SET @b 1 PX 500",
            "SET @state old",
            "HSET @row name 1",
            "HSETEX @row PX 500 FIELDS 1 lease 1",
        ];
        fixture.run_pipeline(STEP, &setup).await;
        fixture.pause_commits(5 * STEP);
        let read_separately = async {
            assert_eq!(fixture.run_pipeline(3 * STEP, &[lease_read]).await, ["$null"]);
            fixture.run_pipeline(Duration::ZERO, &["GET @state"]).await
        };
        let (write_replies, witness_replies, state_replies) = tokio::join!(
            fixture.run_pipeline(Duration::ZERO, writes),
            fixture.run_pipeline(3 * STEP / 2, witness),
            read_separately,
        );
        assert_eq!(witness_replies.last().or(write_replies.last()).unwrap(), expected);
        stale_reads.extend((state_replies != ["$new"]).then_some(lease_read));
    }
    assert!(stale_reads.is_empty(), "the old state followed {stale_reads:?}");
}

/// The first read has failed, and its row keeps loading in the background.
#[tokio::test(start_paused = true)]
async fn read_timeout_of_the_client_bounds_the_wait_for_an_earlier_read() {
    let fixture = Fixture::start(0).await;
    fixture.run_pipeline(STEP, &["SET @cold 1"]).await;
    fixture.nodes[0].cluster.list_owned_namespaces()[0].flush_memtable().await.unwrap();
    fixture.run_pipeline(STEP, &["SET @lease 1 PX 200"]).await;
    let slow_tables = FaultRule::new(Fault::Latency(6 * STEP)).with_key("/table/");
    fixture.nodes[0].backend.set_client_faults([slow_tables]);
    fixture.pause_commits(8 * STEP);
    let read_rows = async {
        let start_time = Instant::now() + 2 * STEP;
        let reads = ["CLIENT READTIMEOUT 20", "MGET @lease @cold", "GET @lease"];
        let replies = fixture.run_pipeline(2 * STEP, &reads).await;
        assert!(replies[1..].iter().all(|reply| reply.starts_with("-UNAVAILABLE")), "{replies:?}");
        assert!(start_time.elapsed() < STEP / 4, "{:?}", start_time.elapsed());
    };
    tokio::join!(fixture.run_pipeline(Duration::ZERO, &["PERSIST @lease"]), read_rows);
}

#[tokio::test(start_paused = true)]
async fn queued_multi_key_write_delays_no_request_on_another_key_without_a_ttl() {
    let fixture = Fixture::start(1 << 20).await;
    fixture.run_pipeline(STEP, &["SET @a 1"]).await;
    fixture.pause_commits(30 * STEP);
    let reads = ["WATCH @a", "MULTI", "GET @a", "EXEC", "GETEX @a", "SETNX @a 2", "GET @a"];
    let (_, replies) = tokio::join!(
        fixture.run_pipeline(Duration::ZERO, &["MSET @x 1 @y 1"]),
        fixture.run_pipeline(STEP, &reads),
    );
    assert_eq!(replies[3..], ["*[$1]", "$1", ":0", "$1"]);
}

/// In the millisecond after `a` has expired, the queued `HSETEX` would already delete its field.
#[tokio::test(start_paused = true)]
async fn write_that_sets_an_expiry_time_precedes_the_millisecond_of_that_time() {
    let fixture = Fixture::start(1 << 20).await;
    let expiry_ms = fixture.env.get_unix_ms() + 2 * STEP_MS;
    let setup = ["HSET @ c old", &format!("HSETEX @ PXAT {expiry_ms} FIELDS 1 a 1")];
    fixture.run_pipeline(Duration::ZERO, &setup).await;
    fixture.pause_commits(5 * STEP);
    let write = format!("HSETEX @ PXAT {} FIELDS 1 b 1", expiry_ms + 1);
    let writes = ["HSET @ c new", &write, "HGET @ b"];
    let (write_replies, read_replies) = tokio::join!(
        fixture.run_pipeline(Duration::ZERO, &writes),
        fixture.run_pipeline(3 * STEP, &["HMGET @ a c"]),
    );
    assert_eq!([&write_replies[2], &read_replies[0]], ["$1", "*[$null $new]"]);
}

/// The `WATCH` does not wait for the transaction which saw `lease` alive, unlike the read of `balance`.
#[tokio::test(start_paused = true)]
async fn watch_fails_on_an_expiry_that_follows_a_queued_transaction() {
    for (pause_steps, is_aborted) in [(5, true), (0, false)] {
        let fixture = Fixture::start(64 << 20).await;
        fixture.run_pipeline(Duration::ZERO, &["SET @lease held PX 400", "SET @balance old"]).await;
        fixture.pause_commits(pause_steps * STEP);
        let transaction = ["MULTI", "GET @lease", "SET @balance new", "EXEC"];
        let watched_transaction = ["WATCH @lease", "GET @balance", "MULTI", "SET @log old", "EXEC"];
        let (_, replies) = tokio::join!(
            fixture.run_pipeline(Duration::ZERO, &transaction),
            fixture.run_pipeline(3 * STEP, &watched_transaction),
        );
        assert_eq!(replies[1], "$new");
        assert_eq!(replies[4].contains("null"), is_aborted, "{replies:?}");
    }
}
