//! Behaviour that the comparison with Valkey cannot reach: the clock, limits and damaged records.

use std::collections::BTreeSet;

use tierkv_commands::{Keyspace, Protocol};
use tierkv_differential::Reply;
use tierkv_format::record::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use tierkv_format::{Expiry, RecordKind};

use crate::session::{START_MS, Session};

#[test]
fn key_expires_after_its_last_millisecond() {
    let mut session = Session::new(Protocol::Resp2);
    session.assert_replies(&[
        ("SET k 1 PX 1500", "+OK"),
        ("TTL k", ":2"),
        ("PEXPIRETIME k", ":1001500"),
    ]);
    session.keyspace.time_ms += 1;
    session.assert_replies(&[("TTL k", ":1"), ("PTTL k", ":1499")]);
    session.keyspace.time_ms = START_MS + 1500;
    session.assert_replies(&[("INCR k", ":2"), ("GET k", "$2"), ("PTTL k", ":0")]);
    session.keyspace.time_ms += 1;
    session.assert_replies(&[
        ("GET k", "$null"),
        ("PERSIST k", ":0"),
        ("INCR k", ":1"),
        ("TTL k", ":-1"),
    ]);
}

#[test]
fn fields_expire_independently_of_their_key() {
    let mut session = Session::new(Protocol::Resp2);
    session.assert_replies(&[
        ("HSET h a 1 b 2 c 3", ":3"),
        ("HPEXPIRE h 10 FIELDS 3 a c x", "*[:1 :1 :-2]"),
        ("HEXPIRE h 1 FIELDS 1 b", "*[:1]"),
        ("HINCRBY h a 1", ":2"),
        ("HSET h c 4", ":0"),
        ("EXPIRE h 100", ":1"),
        ("HPTTL h FIELDS 3 a b c", "*[:10 :1000 :-1]"),
    ]);
    session.keyspace.time_ms += 11;
    session.assert_replies(&[
        ("HGETALL h", "*[$b $2 $c $4]"),
        ("HPERSIST h FIELDS 1 a", "*[:-2]"),
        ("HDEL h c", ":1"),
        ("TTL h", ":100"),
        ("PERSIST h", ":1"),
    ]);
    session.keyspace.time_ms += 1000;
    session.assert_replies(&[
        ("EXISTS h", ":0"),
        ("HINCRBY h b 1", ":1"),
        ("HTTL h FIELDS 1 b", "*[:-1]"),
    ]);
}

#[test]
fn floats_use_extended_precision() {
    Session::new(Protocol::Resp2).assert_replies(&[
        ("INCRBYFLOAT a 0.1", "$0.1"),
        ("INCRBYFLOAT a 0.2", "$0.3"),
        ("INCRBYFLOAT b 1e20", "$100000000000000000000"),
        ("INCRBYFLOAT c -1e-30", "$0"),
        ("HINCRBYFLOAT h f 0x1.8p1", "$3"),
        ("INCRBYFLOAT a inf", "-ERR increment would produce NaN or Infinity"),
    ]);
}

#[test]
fn command_without_effect_writes_nothing() {
    let mut session = Session::new(Protocol::Resp2);
    session.assert_replies(&[("HSET h a 1", ":1"), ("SET s v", "+OK")]);
    for line in [
        "HDEL h x",
        "HSETNX h a 2",
        "HPERSIST h FIELDS 1 a",
        "HGETEX h FIELDS 1 a",
        "SET s w NX",
        "GETEX s PERSIST",
        "DEL x",
        "EXPIRE x 1",
    ] {
        session.run_line(line);
        assert_eq!(session.write_count, 2, "{line}");
    }
}

#[test]
fn size_limits_are_exact_and_refusals_change_nothing() {
    let mut session = Session::new(Protocol::Resp2);
    let (key, value) = ("k".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    // One field takes 10 bytes of header, tag and length and 8 of offsets.
    let field_value = &value[18..];
    session.assert_replies(&[
        (&format!("SET {key} 1"), "+OK"),
        (&format!("SET s {value}"), "+OK"),
        (&format!("HSET h f {field_value}"), ":1"),
    ]);
    let before = session.keyspace.clone();
    for (line, subject) in [
        (format!("MSET a 1 {key}k 1"), "key"),
        (format!("MSET a 1 b {value}v"), "string"),
        (format!("SET s {value}v GET"), "string"),
        ("APPEND s v".to_owned(), "string"),
        (format!("SETRANGE a {MAX_VALUE_BYTES} v"), "string"),
        (format!("SETRANGE a {} v", i64::MAX), "string"),
        (format!("HSET h f {field_value}v"), "hash"),
        ("HINCRBY h g 1".to_owned(), "hash"),
        ("HEXPIRE h 10 FIELDS 1 f".to_owned(), "hash"),
        (format!("MGET{}", " s".repeat(10_000)), "reply"),
        (format!("HMGET h{}", " f".repeat(10_000)), "reply"),
        (format!("HGETEX h FIELDS 10000{}", " f".repeat(10_000)), "reply"),
    ] {
        let reply = session.run_line(&line);
        assert!(
            reply.starts_with(&format!("-ERR {subject} exceeds maximum allowed size")),
            "{line:.30}: {reply:.80}"
        );
    }
    assert!(session.keyspace == before);
}

#[test]
fn damaged_record_is_an_error_until_overwritten() {
    let mut session = Session::new(Protocol::Resp2);
    session.keyspace.put(b"d", RecordKind::Damaged, Expiry::NEVER, b"old");
    session.keyspace.put(b"h", RecordKind::Hash, Expiry::NEVER, b"\x09\0\0\0");
    session.run_line("SET a 1");
    for line in
        ["GET d", "MGET a d", "EXISTS d", "DEL a d", "INCR d", "HGET h f", "HSET h f v", "HLEN h"]
    {
        assert!(session.run_line(line).starts_with("-CORRUPT "), "{line}");
    }
    session.assert_replies(&[("SET d new", "+OK"), ("MGET a d", "*[$1 $new]")]);
}

#[test]
fn hash_scan_returns_every_stable_field_despite_changes() {
    let mut session = Session::new(Protocol::Resp2);
    let pairs: String =
        (0..2000).map(|index| format!(" stable{index} v removed{index} v")).collect();
    assert_eq!(session.run_line(&format!("HSET h{pairs}")), ":4000");
    let (mut cursor, mut fields, mut page_count) = ("0".to_owned(), BTreeSet::new(), 0);
    while page_count == 0 || cursor != "0" {
        let reply =
            session.call(&["HSCAN", "h", &cursor, "COUNT", "10", "MATCH", "stable*", "NOVALUES"]);
        let Reply::Aggregate(_, parts) = reply else { panic!("{reply}") };
        let [Reply::Text(_, next_cursor), Reply::Aggregate(_, page)] = &parts[..] else {
            panic!("{parts:?}")
        };
        fields.extend(page.iter().cloned());
        cursor = String::from_utf8(next_cursor.clone()).unwrap();
        session.assert_replies(&[
            (&format!("HDEL h removed{page_count}"), ":1"),
            (&format!("HSET h added{page_count} v"), ":1"),
        ]);
        page_count += 1;
    }
    assert_eq!(fields.len(), 2000);
    assert!((350..450).contains(&page_count), "{page_count} pages");
}

#[test]
fn random_fields_cover_the_hash_and_repeat_only_for_a_negative_count() {
    let mut session = Session::new(Protocol::Resp2);
    session.run_line("HSET h a 1 b 2 c 3 d 4");
    for (suffix, may_repeat) in [("", false), (" 3", false), (" -3", true), (" -5", true)] {
        let (mut seen_fields, mut has_repeat) = (BTreeSet::new(), false);
        for _ in 0..100 {
            let reply = session.run_line(&format!("HRANDFIELD h{suffix}"));
            let fields = BTreeSet::from_iter(reply.chars().filter(char::is_ascii_lowercase));
            has_repeat |= fields.len() < reply.matches('$').count();
            seen_fields.extend(fields);
        }
        assert_eq!((&*String::from_iter(seen_fields), has_repeat), ("abcd", may_repeat));
    }
}
