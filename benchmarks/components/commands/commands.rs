//! CPU time to parse, look up and execute commands, without sockets or key lookup.
//! Needs `valkey-server` on `PATH` for the reference figures.

mod support;

use std::hint::black_box;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use support::{REQUEST_COUNT, generate_fields, generate_value, report_cpu_time};
use tierkv_commands::{
    Arguments, CommandKind, Keyspace, MemoryKeyspace, OwnedArguments, Protocol, ReplyWriter,
    RequestLimits, RequestParser, execute, execute_read, resolve_command,
};
use tierkv_differential::{Comparison, Reply, Request, Target, ValkeyServer};
use tierkv_format::paged::PagedValue;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Key, Record, RecordKind};
use tierkv_testkit::resp::write_command;

const KEY: &[u8] = b"entity:000012345678";
const PIPELINE_LENGTH: usize = 16;

/// Serves one record, and builds and discards each written record.
struct FixedKeyspace<'a>(Option<&'a Record>);

impl Keyspace for FixedKeyspace<'_> {
    fn get_time_ms(&self) -> u64 {
        1
    }

    fn get(&mut self, _key: &[u8]) -> Option<Record> {
        self.0.cloned()
    }

    fn put(&mut self, key: &[u8], kind: RecordKind, expiry: Expiry, value: &[u8]) {
        black_box(Record::new(Key { position: 0, bytes: key }, kind, expiry, value));
    }

    fn put_paged(&mut self, key: &[u8], expiry: Expiry, value: Arc<PagedValue>) {
        black_box(Record::new_paged(Key { position: 0, bytes: key }, expiry, value));
    }

    fn patch_record(&mut self, _key: &[u8], patch: RecordPatch) {
        black_box(self.0.cloned().map(|record| record.apply_patch(&patch)));
    }

    fn delete(&mut self, _key: &[u8]) {
        unreachable!("no benchmark deletes its key");
    }
}

fn create_record(request: OwnedArguments) -> Record {
    let (mut keyspace, command) =
        (MemoryKeyspace::new(1), resolve_command(request.view()).unwrap());
    execute(
        command,
        request.view(),
        &mut keyspace,
        &mut ReplyWriter::new(&mut Vec::new(), Protocol::Resp2),
    );
    keyspace.get(KEY).unwrap()
}

fn build_request(name: &str, operands: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    [name.into(), KEY.to_vec()].into_iter().chain(operands).collect()
}

fn measure_requests(
    name: &str,
    mut generate_request: impl FnMut() -> Vec<Vec<u8>>,
    mut handle: impl FnMut(usize, Arguments<'_>, &mut ReplyWriter<'_>),
) {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    (0..REQUEST_COUNT).for_each(|_| write_command(&mut input, &generate_request()));
    let mut parser = RequestParser::new(RequestLimits::DEFAULT);
    report_cpu_time(name, || {
        let mut start = 0;
        for index in 0..REQUEST_COUNT {
            if index % PIPELINE_LENGTH == 0 {
                parser.release_frames();
                black_box(&mut output).clear();
            }
            let frame = parser.parse(&mut input[start..]).unwrap().unwrap();
            handle(
                index,
                parser.get_arguments(frame, &input[start..]),
                &mut ReplyWriter::new(&mut output, Protocol::Resp2),
            );
            start += frame.get_length();
        }
    });
}

fn measure_command(name: &str, records: &[Record], generate_request: impl FnMut() -> Vec<Vec<u8>>) {
    let mask = records.len().next_power_of_two() - 1;
    measure_requests(name, generate_request, |index, arguments, writer| {
        let (command, record) = (resolve_command(arguments).unwrap(), records.get(index & mask));
        assert!(match command.kind {
            CommandKind::Read =>
                execute_read(command, arguments, &[record.map(Record::view)], 1, writer),
            _ => execute(command, arguments, &mut FixedKeyspace(record), writer),
        });
    });
}

fn generate_hset(fields: &[Vec<u8>], random: &mut StdRng) -> Vec<Vec<u8>> {
    build_request("HSET", fields.iter().flat_map(|field| [field.clone(), generate_value(random)]))
}

/// Prints Valkey's user CPU time per request, in pipelines deep enough to amortize its event loop.
/// Unlike tierkv's figures, it includes the lookup of the one key.
fn measure_valkey(name: &str, setup: Vec<Vec<u8>>, generate_request: impl FnMut() -> Vec<Vec<u8>>) {
    const PIPELINE_COUNT: usize = 100;
    let valkey = ValkeyServer::start().unwrap();
    let mut connection = valkey.connect(Protocol::Resp2).unwrap();
    connection.call(&setup).unwrap();
    let requests: Vec<_> = std::iter::repeat_with(generate_request)
        .map(|arguments| Request { arguments, comparison: Comparison::Exact })
        .take(REQUEST_COUNT)
        .collect();
    let [start_seconds, end_seconds] = [1, PIPELINE_COUNT].map(|pipeline_count| {
        for _ in 0..pipeline_count {
            let replies = connection.execute_pipeline(&requests).unwrap();
            assert!(!replies.iter().any(|reply| matches!(reply, Reply::Text(b'-', _))));
        }
        let Reply::Text(_, info) = connection.call(&["INFO", "cpu"]).unwrap() else {
            panic!("INFO is not text")
        };
        let mut lines = str::from_utf8(&info).unwrap().lines();
        lines.find_map(|line| line.strip_prefix("used_cpu_user:")).unwrap().parse::<f64>().unwrap()
    });
    let time_ns = (end_seconds - start_seconds) * 1e9 / (PIPELINE_COUNT * REQUEST_COUNT) as f64;
    println!("{:<52}{time_ns:>10.1} ns", format!("Valkey: {name}"));
}

/// Each request runs on the same record, so every `PFADD` of a new element changes it.
fn measure_string_edits() {
    let parse_request = |line: &str| {
        let mut words = line.split(' ');
        build_request(words.next().unwrap(), words.map(Vec::from))
    };
    let create_sketch =
        |count| build_request("PFADD", (0..count).map(|index| format!("{index}").into()));
    let sketch_commands = ["PFADD 0", "PFADD a-new-element", "PFCOUNT"];
    let bitmap_commands = ["SETBIT 5 0", "SETBIT 5 1", "BITCOUNT"];
    for (name, setup, lines) in [
        ("20 elements", create_sketch(20), sketch_commands),
        ("1500 elements", create_sketch(1500), sketch_commands),
        ("5000 elements", create_sketch(5000), sketch_commands),
        ("1 KB", parse_request("SETBIT 8000 1"), bitmap_commands),
        ("100 KB", parse_request("SETBIT 800000 1"), bitmap_commands),
        ("1 MB", parse_request("SETBIT 8000000 1"), bitmap_commands),
    ] {
        let record = [create_record(setup.iter().collect())];
        for line in lines {
            measure_command(&format!("{line}, {name}"), &record, || parse_request(line));
        }
    }
}

fn main() {
    measure_string_edits();
    let random = &mut StdRng::seed_from_u64(1);
    let generate_get = || build_request("GET", []);
    measure_requests("GET: parse", generate_get, |_, arguments, _| _ = black_box(arguments));
    measure_requests("GET: parse and look up", generate_get, |_, arguments, _| {
        _ = black_box(resolve_command(arguments).unwrap())
    });
    let generate_set = || build_request("SET", [vec![b'v'; 256]]);
    measure_command("GET 256 B", &[create_record(generate_set().iter().collect())], generate_get);
    measure_command("SET 256 B", &[], generate_set);
    let counter = [create_record(build_request("SET", ["1234".into()]).iter().collect())];
    measure_command("INCR", &counter, || build_request("INCR", []));
    measure_command("INCRBYFLOAT", &counter, || build_request("INCRBYFLOAT", ["19.99".into()]));

    let fields = generate_fields(16);
    let rows: Vec<_> =
        (0..256).map(|_| create_record(generate_hset(&fields, random).iter().collect())).collect();
    let mut generate_hmget = || build_request("HMGET", fields.choose_multiple(random, 8).cloned());
    measure_requests("HMGET 8 of 16: parse", &mut generate_hmget, |_, arguments, _| {
        _ = black_box(arguments)
    });
    measure_command("HMGET 8 of 16", &rows, generate_hmget);
    measure_command("HGETALL of 16", &rows, || build_request("HGETALL", []));
    measure_command("HSET 16 of a new key", &[], || generate_hset(&fields, random));
    measure_command("HSET 16 of 16", &rows, || generate_hset(&fields, random));
    for field_count in [16, 512, 10_000, 100_000] {
        let fields = generate_fields(field_count);
        let row = [create_record(generate_hset(&fields, random).iter().collect())];
        let size = format!("1 of {field_count} ({} B)", row[0].get_value().len());
        measure_command(&format!("HGET {size}"), &row, || {
            build_request("HGET", fields.choose(random).cloned())
        });
        measure_command(&format!("HSET {size}"), &row, || {
            generate_hset(&[fields.choose(random).unwrap().clone()], random)
        });
    }

    measure_valkey("GET 256 B", generate_set(), generate_get);
    let row = generate_hset(&fields, random);
    measure_valkey("HMGET 8 of 16", row.clone(), || {
        build_request("HMGET", fields.choose_multiple(random, 8).cloned())
    });
    measure_valkey("HGETALL of 16", row.clone(), || build_request("HGETALL", []));
    measure_valkey("HSET 16 of 16", row, || generate_hset(&fields, random));
    let fields = generate_fields(10_000);
    let row = generate_hset(&fields, random);
    measure_valkey("HGET 1 of 10000", row.clone(), || {
        build_request("HGET", fields.choose(random).cloned())
    });
    measure_valkey("HSET 1 of 10000", row, || {
        generate_hset(&[fields.choose(random).unwrap().clone()], random)
    });
}
