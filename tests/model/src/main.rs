//! Checks models of the rules in `docs/design/protocol.md` exhaustively, within small bounds.
//!
//! Each model is also checked with single rules removed, and must then find a violation.

#![forbid(unsafe_code)]

mod abandoned_drops;
mod abandoned_flushes;
mod abandoned_writes;
mod admission;
mod backlog_checks;
mod backup;
mod backup_journal;
mod backup_sources;
mod cases;
mod checker;
mod clock;
mod copy_tests;
mod coverage;
mod damage;
mod delete_holds;
mod edits;
mod ended_data;
mod entry_reads;
mod erase_blocks;
mod following_logs;
mod forgetting;
mod forwarding;
mod identity;
mod ingest;
mod init;
mod ledger;
mod lost_heads;
mod overwritten_claims;
mod ownership;
mod pipeline;
mod planned_moves;
mod receipts;
mod repair;
mod replica_reads;
mod requests;
mod rollbacks;
mod runs;
mod script_conflicts;
mod snapshots;
mod streams;
mod tracked_imports;
mod validated_time;

use clap::Parser;

/// Checks the protocol models.
#[derive(Parser)]
struct Arguments {
    /// Check only the cases whose name contains this text
    #[arg(default_value = "")]
    filter: String,
    /// Also check the cases that take minutes and several GiB
    #[arg(long)]
    large: bool,
    /// Print each counterexample
    #[arg(long)]
    trace: bool,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mut cases = cases::list_cases();
    cases.retain(|case| {
        case.name.contains(&arguments.filter) && (arguments.large || !case.is_large)
    });
    anyhow::ensure!(!cases.is_empty(), "no case matches {:?}", arguments.filter);
    let mut failure_count = 0;
    for case in cases {
        let report = case.run(arguments.threads);
        let verdict = if report.is_expected { "ok" } else { "FAILED" };
        println!(
            "{verdict:6} {:55} {:>11} states  {}",
            case.name, report.state_count, report.summary
        );
        if arguments.trace || !report.is_expected {
            report.trace.iter().for_each(|step| println!("           {step}"));
        }
        failure_count += usize::from(!report.is_expected);
    }
    anyhow::ensure!(failure_count == 0, "{failure_count} cases failed");
    Ok(())
}

#[test]
fn rules_are_safe_and_each_removed_rule_is_caught() {
    for case in cases::list_cases().into_iter().filter(|case| !case.is_large) {
        let report = case.run(4);
        assert!(
            report.is_expected,
            "{}: {}\n{}",
            case.name,
            report.summary,
            report.trace.join("\n")
        );
    }
}
