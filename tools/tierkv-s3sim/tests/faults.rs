//! Each fault, rule selection, corruption and statistics.

mod common;

use std::io::Read;
use std::time::{Duration, Instant};

use common::*;
use serde_json::json;

fn count_different_bits(left: &[u8], right: &[u8]) -> u32 {
    assert_eq!(left.len(), right.len());
    left.iter().zip(right).map(|(left, right)| (left ^ right).count_ones()).sum()
}

#[test]
fn latency_is_spent_before_the_effect() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "latency", "delay_ms": 3_600_000, "methods": ["PUT"]}]));
    let _stream = client.start_put("a", 1, b"x");
    wait_until(|| client.get_statistics()["faults"]["latency"] == 1);
    assert_eq!(client.get("a").status, 404);

    let rule = json!({"fault": "latency", "delay_ms": 50});
    client.set_faults(json!([rule, rule]));
    let start = Instant::now();
    assert_eq!(client.put("b", b"x").status, 200);
    assert!(start.elapsed() >= Duration::from_millis(100));
}

#[test]
fn complete_request_applies_after_its_client_disconnects() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "latency", "delay_ms": 100, "methods": ["PUT"]}]));
    drop(client.start_put("a", 1, b"x"));
    wait_until(|| client.get("a").body == b"x");
}

#[test]
fn unavailable_is_not_applied() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "unavailable", "count": 1}]));
    client.put("a", &generate_bytes(8 << 20)).assert_error(503, "ServiceUnavailable");
    assert_eq!(client.get("a").status, 404);
}

#[test]
fn timeout_holds_connections_until_the_client_closes_them() {
    let stand_in = StandIn::start();
    let client = &stand_in.client;
    client.set_faults(json!([{"fault": "timeout"}]));
    // Each body exceeds the socket buffers, so the writes return only if the server discards it.
    let body = generate_bytes(16 << 20);
    let mut streams: Vec<_> = (0..20).map(|_| client.start_put("a", body.len(), &body)).collect();
    wait_until(|| client.get_statistics()["hung_requests"] == 20);
    client.set_faults(json!([]));
    streams[0].set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    assert_eq!(streams[0].read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    drop(streams);
    wait_until(|| client.get_statistics()["hung_requests"] == 0);
    assert_eq!(client.get("a").status, 404);
    assert_eq!(std::fs::read_dir(stand_in.directory.path().join("bucket")).unwrap().count(), 0);
}

#[test]
fn throttle_limits_each_prefix() {
    let client = &StandIn::start().client;
    let keys = ["a/x/1", "a/x/2", "a/y/1", "b/x/1"];
    for (prefix_depth, expected) in [
        (json!(null), [404, 503, 404, 404]),
        (json!(1), [404, 503, 503, 404]),
        (json!(0), [404, 503, 503, 503]),
    ] {
        client.set_faults(json!([
            {"fault": "throttle", "requests_per_second": 0.001, "prefix_depth": prefix_depth}
        ]));
        assert_eq!(keys.map(|key| client.get(key).status), expected);
    }
    client.put("a", b"x").assert_error(503, "SlowDown");
    client.set_faults(json!([
        {"fault": "throttle", "requests_per_second": 0.001, "prefix_depth": 1, "prefix_characters": 1}
    ]));
    let keys = ["a/x1/1", "a/x2/1", "a/y1/1", "b/x1/1"];
    assert_eq!(keys.map(|key| client.get(key).status), [404, 503, 404, 404]);
}

#[test]
fn throttle_refills_at_its_rate() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "throttle", "requests_per_second": 20}]));
    let (start, mut admitted_count) = (Instant::now(), 0);
    wait_until(|| {
        admitted_count += (0..10).filter(|_| client.get("a").status == 404).count();
        admitted_count >= 30
    });
    assert!(start.elapsed() >= Duration::from_millis(500));
}

#[test]
fn conflict_affects_only_conditional_writes() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "conflict"}]));
    let reply = client.put_with("a", &[("if-none-match", "*")], b"x");
    reply.assert_error(409, "ConditionalRequestConflict");
    assert_eq!(client.get("a").status, 404);
    assert_eq!(client.put("a", b"x").status, 200);
}

#[test]
fn lost_ack_applies_and_then_closes_or_fails() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "lost_ack", "methods": ["PUT"]}]));
    let mut statuses = std::collections::BTreeSet::new();
    for value in 0..20 {
        let result = client.try_send("PUT", "/bucket/a", &[], &[value]);
        statuses.insert(result.ok().map(|reply| reply.status));
        assert_eq!(client.get("a").body, [value]);
    }
    assert_eq!(statuses, [None, Some(500)].into());
}

#[test]
fn delayed_apply_evaluates_its_condition_when_it_applies() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "delayed_apply", "delay_ms": 3_600_000, "count": 1}]));
    assert_eq!(client.put("never", b"x").status, 500);
    assert_eq!(client.get("never").status, 404);

    client.set_faults(json!([{"fault": "delayed_apply", "delay_ms": 3000, "count": 1}]));
    let condition = [("if-match", &*compute_etag(b"early"))];
    assert_eq!(client.put_with("a", &condition, b"late").status, 500);
    client.put("a", b"early");
    wait_until(|| client.get("a").body == b"late");

    client.set_faults(json!([{"fault": "delayed_apply", "delay_ms": 10, "methods": ["DELETE"]}]));
    assert_eq!(client.delete_keys(&["a"]).status, 500);
    wait_until(|| client.get("a").status == 404);
}

#[test]
fn damaged_uploads_are_stored_with_their_own_etag_and_checksum() {
    let client = &StandIn::start().client;
    let bytes = generate_bytes(1_500_000);
    let headers = [("x-amz-checksum-crc64nvme", &*compute_crc64(&bytes))];
    for fault in ["torn_write", "flip_upload"] {
        for (reply_kind, expected_status) in [("ok", 200), ("error", 500)] {
            client.set_faults(json!([{"fault": fault, "reply": reply_kind}]));
            let key = format!("{fault}/{reply_kind}");
            let reply = client.put_with(&key, &headers, &bytes);
            let stored = client.get(&key);
            assert_eq!((reply.status, stored.status), (expected_status, 200));
            assert_eq!(stored.get_etag(), compute_etag(&stored.body));
            if reply.status == 200 {
                assert_eq!(reply.get_etag(), stored.get_etag());
                assert_eq!(reply.get_header(headers[0].0).unwrap(), compute_crc64(&stored.body));
            }
            if fault == "torn_write" {
                assert!(stored.body.len() < bytes.len() && bytes.starts_with(&stored.body));
            } else {
                assert_eq!(count_different_bits(&stored.body, &bytes), 1);
            }
            assert_eq!(client.put_with(&key, &[("if-none-match", "*")], &bytes).status, 412);
        }
    }
}

#[test]
fn damaged_downloads_leave_the_object_intact() {
    let client = &StandIn::start().client;
    let bytes = generate_bytes(3 << 20);
    client.put("a", &bytes);
    client.set_faults(json!([{"fault": "flip_download"}]));
    for _ in 0..5 {
        assert_eq!(count_different_bits(&client.get("a").body, &bytes), 1);
        let reply = client.get_with("a", &[("range", "bytes=100-109")]);
        assert_eq!(count_different_bits(&reply.body, &bytes[100..110]), 1);
        assert_eq!(reply.get_etag(), compute_etag(&bytes));
    }
    client.set_faults(json!([
        {"fault": "truncate_download", "count": 1},
        {"fault": "truncate_download", "count": 1, "reply": "ok"},
    ]));
    assert!(client.try_send("GET", "/bucket/a", &[], b"").is_err());
    let truncated = client.get("a").body;
    assert!(truncated.len() < bytes.len() && bytes.starts_with(&truncated));
    assert!(client.get("a").body == bytes);
}

#[test]
fn wrong_read_replies_leave_the_object_intact() {
    let client = &StandIn::start().client;
    let bytes = generate_bytes(1000);
    client.set_faults(json!([{"fault": "not_found", "count": 2}, {"fault": "repeated_flip_download", "count": 2}]));
    assert_eq!(client.put("a", &bytes).status, 200);
    client.get("a").assert_error(404, "NoSuchKey");
    assert_eq!(client.send("HEAD", "/bucket/a", &[], b"").status, 404);
    let damaged = client.get("a").body;
    assert_eq!(count_different_bits(&damaged, &bytes), 1);
    assert!(client.get("a").body == damaged);
    assert!(client.get("a").body == bytes);
}

#[test]
fn listing_omits_or_misspells_one_key() {
    let client = &StandIn::start().client;
    client.put("key", b"x");
    client.set_faults(
        json!([{"fault": "omit_list_entry", "count": 1}, {"fault": "flip_list_entry", "count": 1}]),
    );
    assert!(client.list("").get_elements("Key").is_empty());
    assert_eq!(count_different_bits(client.list("").get_elements("Key")[0].as_bytes(), b"key"), 1);
    assert_eq!(client.list("").get_elements("Key"), ["key"]);
}

#[test]
fn rules_select_by_method_key_and_count() {
    let client = &StandIn::start().client;
    client.set_faults(json!([
        {"fault": "unavailable", "methods": ["PUT", "DELETE", "LIST"], "key_contains": "/log/", "count": 3}
    ]));
    assert_eq!(client.put("n/table/1", b"x").status, 200);
    assert_eq!(client.get("n/log/1").status, 404);
    assert_eq!(client.put("n/log/1", b"x").status, 503);
    assert_eq!(client.delete_keys(&["other", "n/log/1"]).status, 503);
    assert_eq!(client.list("&prefix=n%2Flog%2F").status, 503);
    assert_eq!(client.put("n/log/1", b"x").status, 200);
    assert_eq!(client.get_statistics()["faults"]["unavailable"], 3);
}

#[test]
fn probability_is_reproducible_from_the_seed() {
    let record_statuses = || {
        let client = &StandIn::start().client;
        client.set_faults(json!([{"fault": "unavailable", "probability": 0.25}]));
        (0..200).map(|_| client.get("a").status).collect::<Vec<_>>()
    };
    let statuses = record_statuses();
    assert!((30..70).contains(&statuses.iter().filter(|status| **status == 503).count()));
    assert_eq!(statuses, record_statuses());
}

#[test]
fn invalid_rules_are_refused_and_keep_the_old_rules() {
    let client = &StandIn::start().client;
    client.set_faults(json!([{"fault": "unavailable"}]));
    for (rules, expected) in [
        (r#"[{"fault": "fire"}]"#, "unknown variant `fire`"),
        (r#"[{"fault": "timeout", "method": "PUT"}]"#, "unknown field `method`"),
        (r#"[{"fault": "timeout", "probability": 2}]"#, "probability"),
        (r#"[{"fault": "latency"}]"#, "delay_ms"),
        (r#"[{"fault": "timeout", "delay_ms": -1}]"#, "delay_ms"),
        (r#"[{"fault": "throttle"}]"#, "requests_per_second"),
    ] {
        let reply = client.send("PUT", "/_sim/faults", &[], rules.as_bytes());
        assert_eq!(reply.status, 400);
        assert!(String::from_utf8_lossy(&reply.body).contains(expected), "{rules}");
    }
    assert_eq!(client.get("a").status, 503);
}

#[test]
fn corruption_keeps_the_etag_across_a_restart() {
    let stand_in = StandIn::start();
    stand_in.client.put("a/b", b"0000");
    stand_in.client.send("POST", "/bucket/c?uploads=", &[], b"");
    for (key, offset, expected_status) in [("a/b", 2, 200), ("a/b", 4, 400), ("absent", 0, 404)] {
        let body = json!({"bucket": "bucket", "key": key, "offset": offset}).to_string();
        let reply = stand_in.client.send("POST", "/_sim/corrupt", &[], body.as_bytes());
        assert_eq!(reply.status, expected_status);
    }
    let client = &stand_in.restart().client;
    let reply = client.get("a/b");
    assert_eq!((&*reply.body, reply.get_etag()), (&b"0010"[..], &*compute_etag(b"0000")));
    assert_eq!(client.list("").get_elements("Key"), ["a/b"]);
    assert_eq!(client.send("GET", "/bucket?uploads=", &[], b"").get_elements("Key"), ["c"]);
}

#[test]
fn statistics_count_requests_and_bytes() {
    let client = &StandIn::start().client;
    client.put("a", b"0123456789");
    client.get("a");
    client.get_with("a", &[("range", "bytes=0-2")]);
    client.send("HEAD", "/bucket/a", &[], b"");
    client.list("");
    client.delete_keys(&["a", "b"]);
    let statistics = client.get_statistics();
    let expected = json!({"GET": 2, "PUT": 1, "HEAD": 1, "LIST": 1, "DELETE": 1});
    assert_eq!(statistics["requests"], expected);
    assert_eq!((&statistics["bytes_read"], &statistics["bytes_written"]), (&json!(13), &json!(10)));
}

#[test]
fn statistics_classify_responses_deletions_and_overlapping_ranges() {
    let client = &StandIn::start().client;
    client.put("n/table/1", b"0123456789");
    client.set_faults(json!([{"fault": "latency", "delay_ms": 3_600_000, "count": 1}]));
    let _stream = client.start_request("GET", "n/table/1", "range: bytes=2-4", b"");
    wait_until(|| client.get_statistics()["faults"]["latency"] == 1);
    for range in ["bytes=0-1", "bytes=5-9", "bytes=5-9", "bytes=4-5"] {
        client.get_with("n/table/1", &[("range", range)]);
    }
    let other_client = ("authorization", "AWS4-HMAC-SHA256 Credential=other/20270101/us-east-1");
    client.get_with("n/table/1", &[("range", "bytes=2-4"), other_client]);
    client.get("n/log/1");
    client.delete_keys(&["n/table/1", "n/log/1"]);
    let statistics = client.get_statistics();
    assert_eq!(statistics["overlapping_gets"], 1);
    assert_eq!(statistics["deleted_objects"], json!({"table": 1}));
    let expected =
        json!({"PUT table 200": 1, "GET table 206": 5, "GET log 404": 1, "DELETE other 200": 1});
    assert_eq!(statistics["responses"], expected);
}
