//! Compares a server's replies with Valkey's on seeded random commands.
//!
//! ```no_run
//! use tierkv_commands::Protocol;
//! use tierkv_differential::{Connection, ValkeyServer, Workload, compare_targets};
//!
//! # fn main() -> std::io::Result<()> {
//! let valkey = ValkeyServer::start()?;
//! let mut expected = valkey.connect(Protocol::Resp3)?;
//! let mut actual = Connection::connect("127.0.0.1:7000", Protocol::Resp3)?;
//! compare_targets(&mut expected, &mut actual, Workload::new(1, 10_000))?;
//! # Ok(())
//! # }
//! ```

#![forbid(unsafe_code)]

mod collections;
mod connection;
mod generator;
mod operands;
mod scripts;
mod valkey;

use std::io;

pub use connection::Connection;
pub use generator::{Comparison, Generator, Request, Workload};
pub use scripts::{ScriptedTarget, compare_scripts, list_script_requests};
pub use tierkv_testkit::exact_reply::ExactReply as Reply;
pub use valkey::ValkeyServer;

/// A server, or a model of one.
pub trait Target {
    /// Sends all `requests`, then returns one reply for each.
    fn execute_pipeline(&mut self, requests: &[Request]) -> io::Result<Vec<Reply>>;
}

/// Runs `workload` on both targets. The first difference is an error that names the seed.
pub fn compare_targets(
    expected: &mut dyn Target,
    actual: &mut dyn Target,
    workload: Workload,
) -> io::Result<()> {
    let mut index = 0;
    for pipeline in Generator::new(workload) {
        let mut expected_replies = expected.execute_pipeline(&pipeline)?;
        if workload.uses_collections {
            for (request, reply) in pipeline.iter().zip(&mut expected_replies) {
                collections::normalize_scores(&request.comparison, reply);
            }
        }
        let actual_replies = actual.execute_pipeline(&pipeline)?;
        assert_eq!(
            (expected_replies.len(), actual_replies.len()),
            (pipeline.len(), pipeline.len())
        );
        for ((request, expected), actual) in
            pipeline.iter().zip(&expected_replies).zip(&actual_replies)
        {
            if !are_equivalent(&request.comparison, expected, actual) {
                return Err(io::Error::other(format!(
                    "seed {}, request {index}: {request}; expected {expected}; actual {actual}",
                    workload.seed
                )));
            }
            index += 1;
        }
    }
    Ok(())
}

fn are_equivalent(comparison: &Comparison, expected: &Reply, actual: &Reply) -> bool {
    match (expected, actual) {
        _ if expected == actual => true,
        // Only Valkey repeats the argument.
        (Reply::Text(b'-', expected), Reply::Text(b'-', actual)) => {
            actual[..] == *b"ERR Unsupported option" && expected.starts_with(actual)
        }
        (Reply::Text(expected_marker, _), Reply::Text(actual_marker, _)) => {
            expected_marker == actual_marker && *comparison == Comparison::Shape
        }
        (Reply::Integer(expected), Reply::Integer(actual)) => {
            matches!(comparison, Comparison::Approximate { tolerance }
                if *expected.min(actual) >= 0 && expected.abs_diff(*actual) <= *tolerance)
        }
        (Reply::Aggregate(expected_marker, expected), Reply::Aggregate(actual_marker, actual)) => {
            expected_marker == actual_marker
                && expected.len() == actual.len()
                && are_elements_equivalent(comparison, expected, actual)
        }
        _ => false,
    }
}

fn are_elements_equivalent(comparison: &Comparison, expected: &[Reply], actual: &[Reply]) -> bool {
    let mut pairs = expected.iter().zip(actual);
    match comparison {
        Comparison::Unordered { width } => {
            sort_groups(expected, *width) == sort_groups(actual, *width)
        }
        Comparison::Elements(comparisons) => {
            comparisons.len() == expected.len()
                && pairs.zip(comparisons).all(|((expected, actual), comparison)| {
                    are_equivalent(comparison, expected, actual)
                })
        }
        _ => pairs.all(|(expected, actual)| are_equivalent(comparison, expected, actual)),
    }
}

fn sort_groups(elements: &[Reply], width: usize) -> Vec<&[Reply]> {
    let mut groups: Vec<_> = elements.chunks(width).collect();
    groups.sort_unstable();
    groups
}
