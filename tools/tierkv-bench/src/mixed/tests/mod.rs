//! Traffic and its checks against a model server, in simulated time.

mod collections;
mod model_server;

use std::time::Duration;

use self::model_server::{Behavior, ModelServer};
use super::checker::Checker;
use super::dataset::{Dataset, Partition};
use super::event_loop::Source;
use super::history::{RowHistory, WriteKind};
use super::sender::Sender;
use super::sweep::{Sweep, SweepKind};
use super::table::{Table, WHOLE_ROW};
use super::traffic::Traffic;
use super::*;
use crate::oracle::Violation;
use crate::resp::parse_frame;
use crate::statistics::Statistics;
use crate::topology::{SLOT_COUNT, Topology};
use crate::worker::Schedule;

const STEP_NS: u64 = 1_000_000;
const THREAD_COUNT: usize = 2;
const LOAD: OfferedLoad =
    OfferedLoad { rate: 20_000.0, duration: Duration::from_millis(500), stops_on_failure: false };

#[derive(Clone, Copy, Debug)]
enum RowKind {
    String,
    Counter,
    Hash,
    CounterHash,
}

const ROW_KINDS: [RowKind; 4] =
    [RowKind::String, RowKind::Counter, RowKind::Hash, RowKind::CounterHash];

fn create_table(kind: RowKind) -> TableSpec {
    let (field_count, value_size, fields_per_edit) = match kind {
        RowKind::String => (0, "16-100".parse().ok(), 1),
        RowKind::Counter => (0, None, 1),
        RowKind::Hash => (7, "8-70".parse().ok(), 2),
        RowKind::CounterHash => (4, None, 1),
    };
    TableSpec {
        has_binary_keys: value_size.is_none(),
        fields_per_edit,
        whole_read_share: 0.3,
        edit_share: 0.7,
        expire_share: 0.3,
        transaction_share: 0.2,
        hot_key_share: 0.1,
        spare_row_count: 128,
        replacement_share: 0.01,
        ..TableSpec::new(256, field_count, value_size)
    }
}

fn create_workload(kinds: &[RowKind]) -> Workload {
    Workload {
        tables: kinds.iter().copied().map(create_table).collect(),
        writes_per_read: 0.5,
        read_then_write_share: 0.1,
        delete_share: 0.1,
        delete_burst_share: 0.05,
        delete_burst_length: 5,
        backfill: Some(Backfill {
            table_index: 0,
            rows: 0..256,
            share: 0.1,
            pipeline_length: 5,
            max_pending_count: None,
        }),
        connections_per_node: 16,
        ..Workload::new(create_table(kinds[0]))
    }
}

/// Runs one phase. Connections are served at different periods, writes much less often than reads,
/// and replies arrive late and in pieces, so that many requests for one row overlap.
fn simulate_phase<S: Source>(
    dataset: &Dataset,
    workload: &Workload,
    server: &mut ModelServer,
    create_source: impl Fn(Partition) -> S,
) -> Statistics {
    let topology = Topology {
        has_endpoints: false,
        nodes: vec!["127.0.0.1:1".parse().unwrap(); 2],
        owners: (0..SLOT_COUNT as u16).map(|slot| slot % 2).collect(),
    };
    let mut threads: [_; THREAD_COUNT] = std::array::from_fn(|index| {
        let sender = Sender::new(dataset, &topology, workload, THREAD_COUNT);
        let inputs = vec![Vec::<u8>::new(); sender.pipelines.len()];
        (
            create_source(Partition { index, count: THREAD_COUNT }),
            sender,
            Checker::new(dataset),
            inputs,
        )
    });
    for step in 0.. {
        let (now_ns, mut is_finished) = (step as u64 * STEP_NS, true);
        for (source, sender, checker, inputs) in &mut threads {
            let schedule = source.issue_requests(sender, checker, now_ns).unwrap();
            is_finished &=
                matches!(schedule, Schedule::Finished) && sender.count_pending_requests() == 0;
            let stride = sender.get_connections_per_node();
            for (index, (pipeline, input)) in sender.pipelines.iter_mut().zip(inputs).enumerate() {
                let period = [2, 3, 2, 3, 2, 3, 11, 29][index % stride];
                if step % period == 0 {
                    let owns_slot = |slot| usize::from(slot % 2) == index / stride;
                    input.extend(
                        server.execute_pipeline(&std::mem::take(&mut pipeline.output), owns_slot),
                    );
                }
                let mut arrived_length =
                    if step % period == period - 1 { input.len() } else { input.len().min(9) };
                while let Some(length) = checker
                    .check_reply(&input[..arrived_length], &mut pipeline.pending, now_ns)
                    .unwrap()
                {
                    input.drain(..length);
                    arrived_length -= length;
                }
            }
        }
        if is_finished {
            break;
        }
    }
    let mut total = Statistics::default();
    for (_, _, checker, _) in &threads {
        total.merge(&checker.statistics);
        checker.mismatches.iter().for_each(|mismatch| mismatch.record_verdict(dataset, &mut total));
    }
    total
}

/// Loads the rows into `server`, and returns the statistics of the traffic that follows with `behavior`.
fn simulate_workload(
    workload: &Workload,
    server: &mut ModelServer,
    behavior: Behavior,
) -> Statistics {
    workload.validate().unwrap();
    let dataset = &Dataset::new(workload);
    let load = simulate_phase(dataset, workload, server, |partition| {
        let rows = dataset.iterate_rows().filter(|id| partition.contains(id.row));
        Sweep::new(dataset, SweepKind::Write, rows.collect())
    });
    assert_eq!(
        (load.counts.writes, load.counts.wrong_answers),
        (dataset.iterate_rows().count() as u64, 0)
    );
    server.behavior = behavior;
    simulate_phase(dataset, workload, server, |partition| {
        Traffic::new(dataset, workload, partition, LOAD, 1, 0.0)
    })
}

#[test]
fn correct_server_gets_the_offered_traffic_and_gives_no_wrong_answer() {
    for behavior in [Behavior::Correct, Behavior::ReversesFields] {
        let mut server = ModelServer::new();
        let statistics = simulate_workload(&create_workload(&ROW_KINDS), &mut server, behavior);
        let counts = &statistics.counts;
        assert_eq!(statistics.wrong_answer_examples, [""; 0]);
        assert_eq!((counts.unchecked_answers, counts.failed_fetches), (0, 0));
        assert!(
            (290..380).contains(&counts.fetches) && (3000..3700).contains(&counts.writes),
            "{counts:?}"
        );
        let mut names: Vec<_> = server.command_names.into_iter().collect();
        names.sort();
        assert_eq!(
            names.join(" "),
            "DEL EXEC EXPIRE GET HGETALL HINCRBY HMGET HSET INCR MULTI SET"
        );
        assert!((1100..1600).contains(&server.absent_read_counts.len()));
        assert!(server.absent_read_counts.values().all(|&count| count == 1));
    }
}

#[test]
fn failed_writes_are_errors_and_not_wrong_answers() {
    for (behavior, code) in
        [(Behavior::RefusesWrites, "OOM"), (Behavior::TimesOutWrites, "INDETERMINATE")]
    {
        let mut server = ModelServer::new();
        server.behavior = behavior;
        let statistics = simulate_workload(&create_workload(&ROW_KINDS), &mut server, behavior);
        assert_eq!(statistics.wrong_answer_examples, [""; 0]);
        assert!(statistics.counts.write_errors[code] > 100);
        assert_eq!(statistics.counts.unchecked_answers > 0, behavior == Behavior::RefusesWrites);
    }
}

#[test]
fn each_planted_bug_is_a_wrong_answer_of_its_kind() {
    for (kind, behavior, violation) in [
        (RowKind::String, Behavior::ReadsRowBefore("SET"), Violation::Stale),
        (RowKind::Counter, Behavior::ReadsRowBefore("INCR"), Violation::Stale),
        (RowKind::Hash, Behavior::ReadsRowBefore("HSET"), Violation::Stale),
        (RowKind::CounterHash, Behavior::ReadsRowBefore("HINCRBY"), Violation::Stale),
        (RowKind::String, Behavior::ReadsRowBefore("DEL"), Violation::Resurrected),
        (RowKind::Hash, Behavior::ReadsRowBefore("DEL"), Violation::Resurrected),
        (RowKind::Counter, Behavior::AppliesTwice("INCR"), Violation::WrongCounter),
        (RowKind::CounterHash, Behavior::AppliesTwice("HINCRBY"), Violation::WrongCounter),
        (RowKind::String, Behavior::AppliesTwice("DEL"), Violation::WrongCount),
        (RowKind::Hash, Behavior::AppliesTwice("HSET"), Violation::WrongCount),
        (RowKind::String, Behavior::LosesRows, Violation::Lost),
        (RowKind::Hash, Behavior::LosesRows, Violation::Lost),
        (RowKind::String, Behavior::InventsAbsentRows, Violation::Foreign),
        (RowKind::String, Behavior::ReadsPreviousKey, Violation::Damaged),
        (RowKind::Hash, Behavior::FlipsBit, Violation::Damaged),
        (RowKind::Counter, Behavior::FlipsBit, Violation::NeverAccepted),
        (RowKind::Hash, Behavior::OmitsField, Violation::Partial),
        (RowKind::Hash, Behavior::TearsRows, Violation::Partial),
    ] {
        let statistics =
            simulate_workload(&create_workload(&[kind]), &mut ModelServer::new(), behavior);
        let examples = statistics.wrong_answer_examples;
        assert!(
            examples.iter().any(|example| example.starts_with(&format!("{violation:?}:"))),
            "{kind:?}, {behavior:?}: {examples:#?}"
        );
    }
}

#[test]
fn read_of_a_write_in_flight_makes_earlier_ones_stale_only_for_later_reads() {
    let history = RowHistory::default();
    let kinds = [WriteKind::Whole, WriteKind::Whole, WriteKind::Whole, WriteKind::Delete];
    let [loaded, first, second, _] = kinds.map(|kind| history.begin_write(kind, 3).next);
    history.raise_floor(second);
    assert_eq!(history.resolve_version(loaded, first), Ok(first));
    assert_eq!(history.resolve_version(history.get_floor(), first), Err(Violation::Stale));
    assert_eq!(history.get_busy_connection(), Some(3));
    assert_eq!(history.check_absence(history.get_floor()), Ok(()));
    assert_eq!(history.resolve_version(history.get_floor(), second), Err(Violation::Resurrected));
    assert_eq!(history.get_busy_connection(), None);
}

#[test]
fn edit_count_never_overflows_into_an_absent_generation() {
    let history = RowHistory::default();
    for _ in 0..10_000 {
        let transition = history.begin_write(WriteKind::Edit, 0);
        assert!(transition.next.is_present() && transition.next > transition.previous);
    }
}

#[test]
fn every_flipped_bit_of_a_hash_reply_is_detected() {
    let (table, history) = (Table::new(create_table(RowKind::Hash), 1, 0), RowHistory::default());
    let [.., version] = [(); 3].map(|()| history.begin_write(WriteKind::Edit, 0).next);
    let mut reply = Vec::new();
    table.get_content(5, version).append_reply(&mut reply, WHOLE_ROW);
    let is_accepted = |reply: &[u8]| match parse_frame(reply) {
        Ok(Some((frame, _))) => table.decode_reply(5, WHOLE_ROW, frame, &mut Vec::new()).is_ok(),
        _ => false,
    };
    assert!(is_accepted(&reply));
    for bit in 0..reply.len() * 8 {
        reply[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_accepted(&reply), "bit {bit}");
        reply[bit / 8] ^= 1 << (bit % 8);
    }
}

#[test]
fn drawn_workloads_are_reproducible_and_within_the_documented_ranges() {
    for seed in 1..2000 {
        let workload = Workload::draw(seed);
        workload.validate().unwrap();
        assert_eq!(workload, Workload::draw(seed));
        assert_eq!(workload.get_class() == WorkloadClass::Small, seed % 2 == 1, "{workload}");
        let row_count: u32 = workload.tables.iter().map(|table| table.row_count).sum();
        assert!((300_000..5_001_000).contains(&row_count), "{workload}");
        assert!(workload.get_data_bytes() < 1.3e9, "{workload}");
    }
}

#[test]
fn invalid_workload_is_refused_with_the_name_of_its_field() {
    let mut workload = create_workload(&[RowKind::Hash]);
    workload.tables[0].fields_per_read = 8;
    assert_eq!(
        workload.validate().unwrap_err().to_string(),
        "fields_per_read is 8, but must be from 1 to 7"
    );
}
