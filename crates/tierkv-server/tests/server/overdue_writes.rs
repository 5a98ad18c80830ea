//! Reads beside a stalled write that used data whose TTL has since elapsed (R4).

use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_server::Port;
use tokio::time::{Instant, sleep};

use crate::expiry_order::{Fixture, STEP};

const SETUP: [&str; 4] = [
    "MSET @a old @b old @c old",
    "SET @lease 1 PX 1000",
    "HSET @row name old",
    "HSETEX @row PX 1000 FIELDS 1 lease 1",
];

/// Stalls `writes`, and sends `reads` after both leases have expired. Commands are separated by
/// semicolons. Checks the end of the last reply, and whether it waited for the commit.
async fn check_read(writes: &str, reads: &str, expected_reply: &str, is_wait_expected: bool) {
    for (row_cache_bytes, node_index, port) in
        [(1 << 20, 0, Port::Cluster), (0, 0, Port::Cluster), (1 << 20, 1, Port::Proxy)]
    {
        let fixture = Fixture::start(row_cache_bytes).await;
        fixture.run_pipeline(Duration::ZERO, &SETUP).await;
        for namespace in fixture.nodes[0].cluster.list_owned_namespaces() {
            namespace.flush_memtable().await.unwrap();
        }
        fixture.pause_commits(10 * STEP);
        let run_reads = async {
            sleep(6 * STEP).await;
            let (reads, start_time) = (reads.replace('@', &fixture.tag), Instant::now());
            let port = if reads.starts_with("SCAN") { Port::Proxy } else { port };
            let mut client = fixture.nodes[node_index].connect_to_port(port);
            let reply =
                client.run_pipeline(&Vec::from_iter(reads.split("; "))).await.pop().unwrap();
            (reply.replace(&fixture.tag, "@"), start_time.elapsed() > STEP)
        };
        let commands = Vec::from_iter(writes.split("; "));
        let (_, (reply, has_waited)) =
            tokio::join!(fixture.run_pipeline(Duration::ZERO, &commands), run_reads);
        assert!(
            reply.ends_with(expected_reply) && has_waited == is_wait_expected,
            "{writes}, then {reads} on {port:?}: {reply}, {has_waited}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn read_waits_for_a_change_whose_write_used_expired_data() {
    for (writes, reads, expected) in [
        ("MULTI; HGET @row lease; HSET @row other new; EXEC", "HGET @row other", "$new"),
        ("WATCH @row; MULTI; HSET @row other new; EXEC", "HGET @row other", "$new"),
        ("HDEL @row lease name", "HGET @row name", "$null"),
        ("MULTI; GET @lease; SET @a new; EXEC", "GET @a", "$new"),
        ("WATCH @lease; MULTI; DEL @a; EXEC", "MGET @a @b", "*[$null $old]"),
        ("WATCH @lease; MULTI; SET @absent new; EXEC", "MULTI; GET @absent; EXEC", "*[$new]"),
        ("ONCE @a id DEL @a @lease", "GET @a", "$null"),
        ("SET @a new PX 400; PERSIST @a", "GET @a", "$new"),
        ("WATCH @lease; MULTI; DEL @a; EXEC", "SCAN 0 MATCH *}a COUNT 1000", " *[]]"),
        ("WATCH @lease; MULTI; SET @d 1; EXEC", "SCAN 0 MATCH *}d COUNT 1000", " *[$@d]]"),
    ] {
        check_read(writes, reads, expected, true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn read_waits_for_the_transactions_on_which_an_overdue_write_depends() {
    let writes =
        "MSET @a new @b new; MULTI; GET @b; SET @c new; EXEC; MULTI; GET @lease; GETDEL @c; EXEC";
    check_read(writes, "GET @a", "$new", true).await;
    plant_bug(Some("overdue_write_ignores_group"));
    check_read(writes, "GET @a", "$old", false).await;
}

#[tokio::test(start_paused = true)]
async fn read_waits_neither_for_unchanged_data_nor_for_a_write_that_used_no_expired_data() {
    for (writes, reads) in [
        ("HSET @row name new", "HGET @row name"),
        ("MULTI; HGET @row name; SET @a new; EXEC", "GET @a"),
        ("MSET @lease 2 @a new", "GET @a"),
        ("SET @a new PX 400", "GET @a"),
        ("MULTI; HGET @row lease; HSET @row other new; EXEC", "HGET @row name"),
        ("MULTI; MGET @lease @a; SET @b new; EXEC", "GET @a"),
        ("MSET @a new @b new; MULTI; GET @lease; SET @c new; EXEC", "GET @a"),
    ] {
        check_read(writes, reads, "$old", false).await;
    }
}

/// `MGET` returns the new `b`, whose write is not overdue.
#[tokio::test(start_paused = true)]
async fn pipelined_read_includes_the_writes_that_an_earlier_one_waited_for() {
    for (bug, expected) in [(None, "$new"), (Some("read_overtakes_waiting_read"), "$old")] {
        plant_bug(bug);
        check_read("PERSIST @lease; SET @b new", "MGET @lease @b; GET @b", expected, true).await;
    }
}

/// The pipeline orders `ERASE` before `INCR`, and that precedes the expiry of `lease`.
#[tokio::test(start_paused = true)]
async fn transaction_that_gets_erased_orders_its_keys_before_an_expiry() {
    for refused in
        ["MULTI; INCR @lease; APPEND @a new; EXEC", "MULTI; SET @a new; SET @lease 5; EXEC"]
    {
        let writes = format!("ERASE @a; {refused}; INCR @lease");
        for bug in [None, Some("refused_request_has_one_key")] {
            plant_bug(bug);
            check_read(&writes, "GET @lease", "$null", bug.is_none()).await;
        }
    }
}
