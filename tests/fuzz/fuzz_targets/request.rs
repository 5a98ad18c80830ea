//! A client's byte stream: parsed whole and byte by byte, and executed against a keyspace.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_commands::{
    CommandId, CommandKind, MemoryKeyspace, OwnedArguments, Protocol, ReplyWriter, RequestLimits,
    RequestParser, ScanOptions, execute, execute_command_introspection, resolve_command,
};
use tierkv_differential::{Generator, Reply, Workload};
use tierkv_fuzz::write_seeds;
use tierkv_testkit::resp::write_command;

/// Each command can create a value of 16 MiB, so the count bounds the memory.
const MAX_COMMAND_COUNT: usize = 16;

fuzz_target!(init: write_seeds("request", create_seeds()), |input: &[u8]| check_requests(input));

fn create_seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![
        b"set k \"a\\x41\\n\" ex 10\r\nhset 'h' f 1.5\nhincrbyfloat h f 0x1p3\n".to_vec(),
        b"scan 0 match [a-c]*\\? count 5 type hash\ncommand getkeys mset a 1\ncommand info get\n"
            .to_vec(),
    ];
    for seed in 0..400 {
        let mut input = Vec::new();
        let requests =
            Generator::new(Workload { uses_collections: seed >= 200, ..Workload::new(seed, 10) })
                .flatten();
        requests.for_each(|request| write_command(&mut input, &request.arguments));
        seeds.push(input);
    }
    seeds
}

/// Returns the requests up to the first protocol error, with `fragment_length` bytes per read.
fn parse_requests(input: &[u8], fragment_length: usize) -> Vec<OwnedArguments> {
    let mut parser = RequestParser::new(RequestLimits::DEFAULT);
    let (mut buffer, mut requests) = (Vec::new(), Vec::new());
    for fragment in input.chunks(fragment_length) {
        buffer.extend_from_slice(fragment);
        loop {
            let frame = match parser.parse(&mut buffer) {
                Ok(Some(frame)) => frame,
                Ok(None) => break,
                Err(_) => return requests,
            };
            if !frame.is_empty() {
                requests.push(parser.get_arguments(frame, &buffer).to_owned_arguments());
            }
            parser.release_frames();
            buffer.drain(..frame.get_length());
        }
    }
    requests
}

fn check_requests(input: &[u8]) {
    let (requests, fragmented) = (parse_requests(input, usize::MAX), parse_requests(input, 1));
    assert_eq!(requests.len(), fragmented.len());
    let protocol = [Protocol::Resp2, Protocol::Resp3][input.len() % 2];
    let mut keyspace = MemoryKeyspace::new(1_800_000_000_000);
    for (request, copy) in requests.iter().zip(&fragmented).take(MAX_COMMAND_COUNT) {
        let (arguments, mut output) = (request.view(), Vec::new());
        assert!(arguments.iter().eq(copy.view().iter()));
        let writer = &mut ReplyWriter::new(&mut output, protocol);
        match resolve_command(arguments) {
            Err(error) => writer.write_error(error),
            Ok(command) if command.id == CommandId::Command => {
                execute_command_introspection(arguments, writer)
            }
            Ok(command) if command.id == CommandId::Scan => match ScanOptions::parse(arguments) {
                Ok(options) => writer.write_bulk(&[options.matches_name(input).into()]),
                Err(error) => writer.write_error(error),
            },
            Ok(command) if command.kind == CommandKind::Server => continue,
            Ok(command) => {
                let previous = keyspace.clone();
                let is_success = execute(command, arguments, &mut keyspace, writer);
                assert!(is_success || keyspace == previous, "{} failed and wrote", command.name);
            }
        }
        let mut rest = &output[..];
        Reply::read_from(&mut rest).expect("the reply is valid RESP");
        assert!(rest.is_empty(), "one request has several replies");
        keyspace.time_ms += 500;
    }
}
