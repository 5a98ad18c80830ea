//! The generator against real Valkey processes.

use std::time::Duration;

use clap::Parser;
use tierkv_bench::report::Report;
use tierkv_bench::statistics::Summary;
use tierkv_bench::topology::{SLOT_COUNT, get_tag_slot};
use tierkv_bench::{Args, Generator, run_benchmark};
use tierkv_testkit::client::Reply;
use tierkv_testkit::valkey::Valkey;

trait BenchmarkTarget {
    fn parse_args(&self, options: &str) -> Args;
    fn run_benchmark(&self, options: &str) -> anyhow::Result<Report>;
    fn connect_generator(&self, args: &Args) -> Generator;
}

impl BenchmarkTarget for Valkey {
    fn parse_args(&self, options: &str) -> Args {
        #[derive(Parser)]
        struct Wrapper {
            #[command(flatten)]
            args: Args,
        }
        let line = format!(
            "bench --quiet --keys 2000 --duration 500ms --address {} {options}",
            self.address
        );
        Wrapper::parse_from(line.split_whitespace()).args
    }

    fn run_benchmark(&self, options: &str) -> anyhow::Result<Report> {
        run_benchmark(&self.parse_args(options))
    }

    fn connect_generator(&self, args: &Args) -> Generator {
        Generator::connect(&[self.address], args.data.clone(), args.generator.clone()).unwrap()
    }
}

fn assert_clean_run(report: &Report) {
    let counts = &report.run.as_ref().unwrap().total.counts;
    assert_eq!(report.wrong_answers, 0, "{report}");
    assert!(counts.reads > 0 && counts.writes > 0 && counts.absent_reads > 0, "{report}");
    assert!(counts.read_errors.is_empty() && counts.write_errors.is_empty(), "{report}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn correct_server_gives_no_wrong_answer_in_any_mode() {
    let server = Valkey::start(&["--requirepass", "secret"]);
    for options in [
        "--key-prefix a --phases load,warm,run,verify --cold-keys 500 --cold-share 0.01 --fetch-width 20-200",
        "--key-prefix a --phases run,verify --read-concurrency 8 --write-concurrency 16 --hot-key-share 0.1",
        "--key-prefix b --row-type string --value-size 16-40000 --batch-interval 2ms --read-rate 2000",
    ] {
        assert_clean_run(&server.run_benchmark(&format!("--password secret {options}")).unwrap());
    }
    let error = server.run_benchmark("--password wrong").unwrap_err();
    assert!(format!("{error:#}").contains("WRONGPASS"), "{error:#}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn write_batch_interval_defers_writes_and_counts_the_wait_as_latency() {
    let server = Valkey::start(&[]);
    let options = "--write-batch-interval 1h --write-rate 400 --interval 100ms --timeout 30s";
    let report = server.run_benchmark(options).unwrap();
    assert_clean_run(&report);
    // The only batch is sent when the run ends, after five intervals.
    let run = report.run.as_ref().unwrap();
    assert!(run.intervals[..5].iter().all(|interval| interval.counts.writes == 0), "{report}");
    assert!(run.total.counts.slowest_write_ms >= 400.0, "{report}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn write_batch_is_sent_while_the_run_continues() {
    let server = Valkey::start(&[]);
    let mut args = server.parse_args("--write-batch-interval 300ms --interval 100ms --read-rate 0");
    args.traffic.duration = Duration::from_secs(30);
    let generator = server.connect_generator(&args);
    let mut stop_after_first_write = |interval: &Summary| {
        if interval.counts.writes > 0 {
            generator.stop_traffic();
        }
    };
    let run = generator.run_traffic(&args.traffic, &mut stop_after_first_write).unwrap();
    let first_index = run.intervals.iter().position(|interval| interval.counts.writes > 0);
    assert!(matches!(first_index, Some(3..300)), "first write in interval {first_index:?}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn several_processes_share_one_key_space() {
    let server = Valkey::start(&[]);
    let run_share = |index, phases| {
        server.run_benchmark(&format!(
            "--generator-count 3 --generator-index {index} --run-id 7 --phases {phases}"
        ))
    };
    (0..3).for_each(|index| drop(run_share(index, "load").unwrap()));
    assert_eq!(server.execute("DBSIZE"), Reply::Integer(2000));
    std::thread::scope(|scope| {
        for index in 0..3 {
            scope.spawn(move || assert_clean_run(&run_share(index, "run,verify").unwrap()));
        }
    });
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn lost_foreign_damaged_and_stale_rows_are_wrong_answers() {
    let server = Valkey::start(&[]);
    let args = server.parse_args("--row-type string --write-mix backfill=1");
    let generator = server.connect_generator(&args);
    generator.load_rows(&mut |_| {}).unwrap();
    server.execute("COPY bench:r00000000 old");
    generator.run_traffic(&args.traffic, &mut |_| {}).unwrap();
    server.execute("COPY old bench:r00000000 REPLACE");
    server.execute("DEL bench:r00000001");
    server.execute("COPY old bench:r00000002 REPLACE");
    server.execute("APPEND bench:r00000003 x");
    let examples = generator.verify_rows(&mut |_| {}).unwrap().wrong_answer_examples;
    let mut kinds: Vec<_> =
        examples.iter().map(|example| example.split(':').next().unwrap()).collect();
    kinds.sort_unstable();
    assert_eq!(kinds, ["Damaged", "Foreign", "Lost", "Stale"]);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn redirect_is_followed() {
    let nodes = Valkey::start_cluster();
    let args = nodes[0].parse_args("--absent-share 1 --write-rate 0");
    let generator = nodes[0].connect_generator(&args);
    let slot = usize::from(get_tag_slot(b"bench:a00000000"));
    let new_owner = usize::from(slot < SLOT_COUNT / 2);
    let command = format!(
        "CLUSTER SETSLOT {slot} NODE {}",
        nodes[new_owner].execute("CLUSTER MYID").as_text().unwrap()
    );
    nodes[new_owner].execute(&command);
    nodes[1 - new_owner].execute(&command);
    let counts = generator.run_traffic(&args.traffic, &mut |_| {}).unwrap().total.counts;
    assert!(
        counts.redirects > 0 && counts.reads > 0 && counts.read_errors.is_empty(),
        "{counts:?}"
    );
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn unresponsive_node_does_not_stall_the_others() {
    let nodes = Valkey::start_cluster();
    assert_clean_run(&nodes[0].run_benchmark("").unwrap());
    let args = nodes[0].parse_args("--fetch-width 1 --skew 0 --read-rate 2000 --timeout 3s");
    let generator = nodes[0].connect_generator(&args);
    nodes[1].execute("CLIENT PAUSE 60000");
    let total = generator.run_traffic(&args.traffic, &mut |_| {}).unwrap().total;
    let timeout_count = total.counts.read_errors["TIMEOUT"];
    assert!(timeout_count > 300 && total.counts.reads > 300, "{total}");
    assert_eq!((total.counts.failed_fetches, total.counts.wrong_answers), (timeout_count, 0));
    assert!(total.fetch_latency.p99_ms >= 3000.0);
}
