//! The velocity workloads and their checks, against Valkey.

use clap::ValueEnum;
use tierkv_testkit::process::list_allowed_cpus;
use tierkv_testkit::valkey::Valkey;

use super::*;
use crate::client::{Credentials, Reply};

/// Returns a session whose rows are loaded. It has the tables of `mix` at `table_indexes`, made small.
fn create_session(server: &Valkey, mix: VelocityMix, table_indexes: &[usize]) -> Session {
    let mut workload = mix.draw_workload(1);
    workload.tables = table_indexes.iter().map(|&index| workload.tables[index].clone()).collect();
    for table in &mut workload.tables {
        (table.row_count, table.hot_row_count) = (256, 256);
    }
    let credentials = Credentials::default();
    let topology = Topology::fetch(server.address, &credentials, Duration::from_secs(5)).unwrap();
    let cpus = list_allowed_cpus().unwrap().into_iter().cycle().take(THREAD_COUNT).collect();
    let session = Session::new(workload, topology, credentials, cpus).unwrap();
    assert_eq!(session.load_rows().unwrap().wrong_answer_examples, [""; 0]);
    session
}

#[test]
fn every_velocity_workload_is_valid() {
    for mix in VelocityMix::value_variants() {
        (0..50).for_each(|seed| mix.draw_workload(seed).validate().unwrap());
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn correct_server_gives_no_wrong_answer() {
    let server = Valkey::start(&[]);
    // The second session finds the rows of the first.
    for _ in 0..2 {
        let mut session = create_session(&server, VelocityMix::Mixed, &[0, 1, 2, 3]);
        let run = session.run_traffic(LOAD, &mut |_| {}).unwrap();
        assert!(run.total.counts.writes > 0 && run.total.counts.absent_reads > 0);
        for report in [run, session.verify_rows().unwrap()] {
            assert_eq!(report.wrong_answer_examples, [""; 0]);
            assert!(report.total.counts.reads > 0 && report.total.counts.unchecked_answers == 0);
        }
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn lost_updates_of_each_type_are_found_by_fetches_and_by_the_final_read() {
    let server = Valkey::start(&[]);
    for table_index in 0..4 {
        let mut session = create_session(&server, VelocityMix::Mixed, &[table_index]);
        let Reply::Array(keys) = server.execute("KEYS *") else { panic!("KEYS returned no array") };
        for key in keys.iter().filter_map(Reply::as_text) {
            server.execute(&format!("COPY {key} {key} DB 1 REPLACE"));
        }
        session.run_traffic(LOAD, &mut |_| {}).unwrap();
        server.execute("SWAPDB 0 1");
        session.set_writes(0.0, None).unwrap();
        assert!(session.run_traffic(LOAD, &mut |_| {}).unwrap().total.counts.wrong_answers > 0);
        let counts = session.verify_rows().unwrap().total.counts;
        assert!(counts.reads > 0 && counts.wrong_answers == counts.reads, "{counts:?}");
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn replies_of_the_script_are_checked() {
    let server = Valkey::start(&[]);
    let mut session = create_session(&server, VelocityMix::ScriptSmall, &[0]);
    for report in [session.run_traffic(LOAD, &mut |_| {}), session.verify_rows()] {
        assert_eq!(report.unwrap().wrong_answer_examples, [""; 0]);
    }
    server.execute("FLUSHALL");
    assert!(session.run_traffic(LOAD, &mut |_| {}).unwrap().total.counts.wrong_answers > 0);
}
