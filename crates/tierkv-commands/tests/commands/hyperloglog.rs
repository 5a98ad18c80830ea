//! HyperLogLogs that were copied from or to Valkey, and corrupt ones.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_commands::Protocol;
use tierkv_differential::{Reply, ValkeyServer};

use crate::session::Session;

fn create_addition(key: &str, numbers: std::ops::Range<usize>) -> Vec<String> {
    let elements = numbers.map(|number| format!("{number:0width$}", width = number % 30));
    ["PFADD".into(), key.into()].into_iter().chain(elements).collect()
}

fn get_bytes(reply: Reply) -> Vec<u8> {
    let Reply::Text(b'$', bytes) = reply else { panic!("{reply}") };
    bytes
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn value_keeps_counting_after_each_exchange_with_valkey() {
    let server = ValkeyServer::start().unwrap();
    let (mut valkey, mut session) =
        (server.connect(Protocol::Resp2).unwrap(), Session::new(Protocol::Resp2));
    let (mut count, mut encoding_counts) = (0, [0; 2]);
    while count < 500_000 {
        let addition = create_addition("k", count / 2..count);
        assert_eq!(session.call(&addition), valkey.call(&addition).unwrap());
        assert_eq!(session.call(&["PFCOUNT", "k"]), valkey.call(&["PFCOUNT", "k"]).unwrap());
        let exported = get_bytes(session.call(&["GET", "k"]));
        let imported = get_bytes(valkey.call(&[&b"GETSET"[..], b"k", &exported]).unwrap());
        session.call(&[&b"SET"[..], b"k", &imported]);
        assert_eq!(session.call(&["PFCOUNT", "k"]), valkey.call(&["PFCOUNT", "k"]).unwrap());
        encoding_counts[usize::from(exported[4])] += 1;
        count += count / 8 + 1;
    }
    assert!(encoding_counts.iter().all(|count| *count > 30), "{encoding_counts:?}");
}

#[test]
fn corrupt_value_gets_an_error() {
    let create_value = |tag: u8, body: &[u8]| [b"HYLL", &[tag][..], &[0x80; 11], body].concat();
    let mut session = Session::new(Protocol::Resp2);
    for (value, expected) in [
        (b"HYLL\x01".to_vec(), "-WRONGTYPE"),
        (create_value(2, b"\x7f\xff"), "-WRONGTYPE"),
        (create_value(0, &[0; 12_287]), "-WRONGTYPE"),
        (create_value(1, b""), "-INVALIDOBJ"),
        (create_value(1, b"\x7f"), "-INVALIDOBJ"),
        (create_value(1, b"\x7f\xfe\x83"), "-INVALIDOBJ"),
        (create_value(1, &b"\x7f\xff".repeat(300_000)), "-INVALIDOBJ"),
    ] {
        session.call(&[&b"SET"[..], b"k", &value]);
        for line in ["PFADD k a", "PFCOUNT k", "PFCOUNT j k", "PFMERGE j k", "PFMERGE k"] {
            assert!(session.run_line(line).starts_with(expected), "{line}, {} bytes", value.len());
        }
    }
    session.call(&[&b"SET"[..], b"k", &create_value(0, &[0xff; 12_288])]);
    assert!(session.run_line("PFCOUNT k").starts_with("-INVALIDOBJ"));
}

/// `Session` checks that a command that fails has written nothing.
#[test]
fn randomly_damaged_value_causes_no_panic() {
    let (mut session, mut random) = (Session::new(Protocol::Resp2), StdRng::seed_from_u64(1));
    for count in [0, 5, 1500, 5000] {
        session.call(&create_addition("valid", 0..count));
        for _ in 0..500 {
            let mut value = get_bytes(session.call(&["GET", "valid"]));
            let index = random.random_range(0..value.len());
            value[index] = random.random();
            session.call(&[&b"SET"[..], b"k", &value]);
            let is_valid = session.run_line("PFCOUNT k k").starts_with(':');
            assert_eq!(session.run_line("PFMERGE k valid") == "+OK", is_valid);
            assert!(session.run_line("PFADD k a b").starts_with(':') || !is_valid);
        }
    }
}
