//! Comparisons with a real Valkey. `TIERKV_SEED_COUNT` sets the length of the random run.

use std::io;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tierkv_commands::{COMMANDS, CommandId, CommandKind, Protocol, find_command};
use tierkv_differential::{
    Generator, Reply, Request, Target, ValkeyServer, Workload, compare_targets,
};

use crate::parser::parse_in_fragments;
use crate::session::Session;

#[test]
#[ignore = "needs valkey-server on PATH"]
fn random_commands_match_valkey() {
    let seed_count = std::env::var("TIERKV_SEED_COUNT").map_or(10, |count| count.parse().unwrap());
    let valkey = ValkeyServer::start().unwrap();
    for protocol in [Protocol::Resp2, Protocol::Resp3] {
        let mut expected = valkey.connect(protocol).unwrap();
        for (seed, uses_collections) in
            (0..seed_count).flat_map(|seed| [(seed, false), (seed, true)])
        {
            let result = compare_targets(
                &mut expected,
                &mut Session::new(protocol),
                Workload { uses_collections, ..Workload::new(seed, 20_000) },
            );
            result.unwrap_or_else(|error| panic!("{protocol:?}: {error}"));
        }
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn command_table_matches_valkey() {
    let valkey = ValkeyServer::start().unwrap();
    let mut connection = valkey.connect(Protocol::Resp3).unwrap();
    let mut session = Session::new(Protocol::Resp3);
    let extensions = [
        CommandId::Once,
        CommandId::Erase,
        CommandId::Erasure,
        CommandId::Import,
        CommandId::Prefetch,
        CommandId::Tierkv,
    ];
    for command in COMMANDS.iter().filter(|command| !extensions.contains(&command.id)) {
        // Name, arity and key positions; for data commands also flags and categories.
        let indexes: &[usize] = if command.kind == CommandKind::Server {
            &[0, 1, 3, 4, 5]
        } else {
            &[0, 1, 2, 3, 4, 5, 6]
        };
        let select_elements = |reply| {
            let Reply::Aggregate(_, entries) = reply else { panic!("{reply}") };
            let [Reply::Aggregate(_, elements)] = &entries[..] else { panic!("{}", command.name) };
            let mut selected: Vec<_> =
                indexes.iter().map(|index| elements[*index].clone()).collect();
            for element in &mut selected {
                if let Reply::Aggregate(_, members) = element {
                    members.sort();
                }
            }
            (elements.len(), Reply::Aggregate(b'*', selected).to_string())
        };
        let request = ["COMMAND", "INFO", command.name];
        assert_eq!(
            select_elements(session.call(&request)),
            select_elements(connection.call(&request).unwrap())
        );
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn inline_requests_match_valkey() {
    let valkey = ValkeyServer::start().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let fragments =
        ["a", "b", " ", "\t", "\"", "\"", "'", "'", "\\", "\\n", "\\x4", "\\x41", "\\\"", "\\'"];
    for _ in 0..3000 {
        let words: String = (0..random.random_range(0..8))
            .map(|_| *fragments.choose(&mut random).unwrap())
            .collect();
        let line = format!("COMMAND GETKEYS MGET key {words}\r\n");
        let expected =
            valkey.connect(Protocol::Resp2).unwrap().send_bytes(line.as_bytes()).unwrap();
        let actual = match parse_in_fragments(line.as_bytes(), 3) {
            (requests, None) => Session::new(Protocol::Resp2).call(&requests[0]),
            (_, Some(error)) => Reply::Text(b'-', error.to_string().into()),
        };
        assert_eq!(actual.to_string(), expected.to_string(), "{line}");
    }
}

/// `Session` also checks the execution contract of each request.
#[test]
fn every_data_command_succeeds_in_a_generated_workload() {
    let mut session = Session::new(Protocol::Resp3);
    let mut success_counts = vec![0; COMMANDS.len()];
    let workload = Workload { transaction_probability: 0.0, ..Workload::new(1000, 30_000) };
    for pipeline in Generator::new(workload)
        .chain(Generator::new(Workload { uses_collections: true, ..workload }))
    {
        for (request, reply) in pipeline.iter().zip(session.execute_pipeline(&pipeline).unwrap()) {
            let id = find_command(&request.arguments[0]).unwrap().id;
            success_counts[id as usize] += usize::from(!matches!(reply, Reply::Text(b'-', _)));
        }
    }
    for (command, success_count) in COMMANDS.iter().zip(success_counts) {
        assert!(
            command.kind == CommandKind::Server || success_count >= 30,
            "{}: {success_count}",
            command.name
        );
    }
}

#[test]
fn comparison_detects_a_wrong_server() {
    /// Replaces one command with another.
    struct FaultyTarget(Session, &'static str, &'static str);

    impl Target for FaultyTarget {
        fn execute_pipeline(&mut self, requests: &[Request]) -> io::Result<Vec<Reply>> {
            let mut requests = requests.to_vec();
            for request in &mut requests {
                if request.arguments[0].eq_ignore_ascii_case(self.1.as_bytes())
                    && request.arguments.len() == 2
                {
                    request.arguments[0] = self.2.into();
                }
            }
            self.0.execute_pipeline(&requests)
        }
    }

    for (name, replacement) in [("getdel", "get"), ("hkeys", "hvals"), ("ttl", "expiretime")] {
        let mut faulty = FaultyTarget(Session::new(Protocol::Resp2), name, replacement);
        let result = compare_targets(
            &mut Session::new(Protocol::Resp2),
            &mut faulty,
            Workload::new(2, 10_000),
        );
        assert!(result.is_err(), "{name} was not checked");
    }
}
