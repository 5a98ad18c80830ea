//! Lua scripts with transactions, request IDs, erasure, roles and cold rows. A tab in a script stands for a space.

use std::time::Duration;

use tierkv_format::{FeatureSet, StoredSettings};
use tierkv_server::{Port, ServerConfig, Users};
use tokio::time::sleep;

use crate::cold_writes::start_cold_node_with_prefix;
use crate::erase_blocks::store_settings;
use crate::harness::{Deployment, start_single_node};

/// Returns an `EVAL` that declares only the key `k`.
fn create_call(script: &str) -> String {
    format!("EVAL {} 1 k", script.replace(' ', "\t"))
}

/// Returns a call that runs `commands`, which `;` separates, and then `end`. `reply` is the last reply.
fn create_sequence(commands: &str, end: &str) -> String {
    let format_call =
        |command: &str| format!("reply=redis.call('{}') ", command.replace(' ', "','"));
    create_call(&format!(
        "local reply {}{end}",
        String::from_iter(commands.split("; ").map(format_call))
    ))
}

fn wrap_commands(commands: &str) -> String {
    create_sequence(commands, "return reply")
}

#[tokio::test(start_paused = true)]
async fn failed_script_changes_nothing_and_spares_the_rest_of_its_transaction() {
    let nodes: [_; 2] = Deployment::default().start_nodes().await;
    let many_keys = String::from_iter((0..20).map(|index| format!(" {{k}}{index} 1")));
    let writes = format!("INCR k; MSET{many_keys}; DEL {{k}}a");
    let steps = [
        ("MSET k 1 {k}a 1", "+OK"),
        (&create_sequence(&writes, "error('x')"), "-ERR user_script:1: x"),
        (&create_sequence(&writes, "string.rep('x', 2^30)"), "-ERR the script exceeded"),
        (&wrap_commands("INCR k; LPOP k"), "-WRONGTYPE"),
        (&wrap_commands("INCR k; GET other"), "-ERR Script attempted to access keys"),
        ("MULTI", "+OK"),
        ("INCR k", "+QUEUED"),
        (&create_sequence(&writes, "error({err='E x'})"), "+QUEUED"),
        (&wrap_commands("INCR k; MGET k {k}a {k}19"), "+QUEUED"),
        ("EXEC", "*[:2 -E\tx script: on @user_script:1. *[$3 $1 $null]]"),
        (&create_sequence("INCR k", "return {err='returned'}"), "-returned"),
        ("MGET k {k}a {k}0", "*[$4 $1 $null]"),
    ];
    for node in &nodes {
        for is_pipelined in [false, true] {
            node.connect_to_port(Port::Proxy).check_steps(is_pipelined, &steps).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pipelined_read_sees_the_write_of_an_undeclared_key() {
    let node = start_single_node(ServerConfig::default()).await;
    for port in [Port::Cluster, Port::Proxy] {
        let steps = [
            (&*wrap_commands("INCR {k}a"), ":1"),
            ("GET {k}a", "$1"),
            (&wrap_commands("INCR {k}b"), ":1"),
            ("MULTI", "+OK"),
            ("GET {k}b", "+QUEUED"),
            ("EXEC", "*[$1]"),
            ("DEL {k}a {k}b", ":2"),
            (&wrap_commands("GET {k}a").replace("EVAL", "EVAL_RO"), "$null"),
        ];
        node.connect_to_port(port).check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn undeclared_cold_rows_are_loaded_or_fail_the_script() {
    let node = start_cold_node_with_prefix("{k}", 101, 0).await;
    let sum = "local n = 0 for i = 0, 99 do n = n + redis.call('hstrlen', '{k}' .. i, 'f') end \
        return redis.call('incrby', 'k', n)";
    let mut client = node.connect_to_port(Port::Proxy);
    client.check_pipeline(&[(&create_call(sum), ":100000"), ("INCR k", ":100001")]).await;
    node.cut_off_store();
    client.check_pipeline(&[(&wrap_commands("INCR k; EXISTS {k}100"), "-UNAVAILABLE")]).await;
    node.backend.set_client_faults([]);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(client.call("GET k").await, "$100001");
}

#[tokio::test(start_paused = true)]
async fn undeclared_keys_are_limited_only_in_number() {
    let node = start_single_node(ServerConfig::default()).await;
    let follow_links = |count| {
        create_call(&format!(
            "redis.call('incr', 'k') local i = 0 \
             for _ = 1, {count} do i = redis.call('get', '{{k}}' .. i) end return i"
        ))
    };
    let error = "-ERR the script uses too many keys that it does not declare";
    let steps = [
        (&*create_call("for i = 0, 14999 do redis.call('set', '{k}' .. i, i + 1) end"), "$null"),
        (&follow_links(31), "$31"),
        (&follow_links(32), "$32"),
        (&follow_links(15_000), "$15000"),
        (&create_call("for i = 1, 1e5 do redis.call('incr', '{k}' .. i) end"), error),
        ("MGET k {k}1", "*[$3 $2]"),
    ];
    node.connect().check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn each_run_of_a_script_makes_the_same_choices() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    client.call(&create_call("for i = 1, 20000 do redis.call('sadd', 'k', i) end")).await;
    for choice in [
        "redis.call('spop', 'k')",
        "redis.call('srandmember', 'k')",
        "math.random(1e9)",
        "redis.call('time')[2]",
    ] {
        let script = format!("local c = {choice} return {{c, redis.call('incr', '{{k}}' .. c)}}");
        let mut replies = std::collections::BTreeSet::new();
        for _ in 0..10 {
            tierkv_runtime::instrument::take_probe_counts();
            replies.insert(client.call(&create_call(&script)).await);
            let probe_counts = tierkv_runtime::instrument::take_probe_counts();
            assert_eq!(probe_counts["server.script_reads_undeclared_key"], 1, "{choice}");
        }
        assert!(replies.len() > 5 && replies.iter().all(|reply| reply.starts_with("*[")));
    }
}

#[tokio::test(start_paused = true)]
async fn request_record_holds_no_string_of_a_script() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect_to_port(Port::Proxy);
    let cases = [
        ("redis.setresp(3) return {reply, false, {double=1.5}}", "*[:1 :0 $1.5]", "*[:1 :0 $1.5]"),
        ("return redis.call('get', 'k')", "$2", "-APPLIED"),
        ("return {ok=redis.call('get', 'k')}", "+3", "-APPLIED"),
        ("error(redis.call('get', 'k'))", "-ERR user_script:1: 4", "-ERR this request already ran"),
    ];
    for (id, (end, first_reply, repeated_reply)) in cases.into_iter().enumerate() {
        let command = format!("ONCE k {id} {}", create_sequence("INCR k", end));
        client.check_steps(false, &[(&command, first_reply), (&command, repeated_reply)]).await;
    }
    let digest = client.call("SCRIPT LOAD return(redis.call('incr','k'))").await;
    let steps = [
        ("ONCE k id EVAL return(redis.call('incr','k')) 1 k", ":4"),
        (&format!("ONCE k id EVALSHA {} 1 k", &digest[1..]), ":4"),
        ("ONCE k other EVAL return(1) 0", "-ERR ONCE needs a script that declares a key"),
        ("GET k", "$4"),
    ];
    client.check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn erase_blocks_prefixes_and_the_ledger_apply_inside_scripts() {
    let node = start_single_node(ServerConfig::default()).await;
    let erase_prefixes = Some(["{k}user".to_owned()].into_iter().collect());
    store_settings(&node, StoredSettings { erase_prefixes, ..Default::default() }).await;
    sleep(Duration::from_secs(5)).await;
    let time_ms = node.engine.get_env().get_unix_ms();
    let import_row = |key| format!("IMPORT {key} {time_ms} STRING old");
    sleep(Duration::from_secs(5)).await;
    let caught_write = "redis.call('incr', 'k') pcall(redis.pcall, 'set', '{k}user1', 1) return 1";
    let steps = [
        (&*wrap_commands("DEL {k}user1 {k}deleted"), ":0"),
        (&create_sequence("DEL {k}user2 {k}kept", "error('x')"), "-ERR user_script"),
        (&create_call(caught_write), "-ERASED"),
        (&wrap_commands("SET {k}user2 1"), "+OK"),
    ];
    let mut client = node.connect_to_port(Port::Proxy);
    client.check_steps(false, &steps).await;
    client.run_pipeline(&["{k}deleted", "{k}kept"].map(import_row)).await;
    assert_eq!(
        client.call("MGET k {k}user1 {k}deleted {k}kept").await,
        "*[$null $null $null $old]"
    );
}

#[tokio::test(start_paused = true)]
async fn scripts_have_the_rights_of_their_user_and_port() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "[users.job]\nrole = 'write'\npasswords = ['p']\ndrop_erased_writes = true\n\
        [users.reader]\nrole = 'read'\npasswords = ['p']\n[users.admin]\nrole = 'admin'\npasswords = ['p']";
    std::fs::write(&file, text).unwrap();
    let mut deployment = Deployment { direct_writes: false, ..Deployment::default() };
    deployment.server_config.users = Users::load(None, Some(file.path()), None).unwrap();
    let wrap_read_only = |commands| wrap_commands(commands).replace("EVAL", "EVAL_RO");
    for node in &deployment.start_nodes::<2>().await {
        let mut client = node.connect_to_port(Port::Proxy);
        client.check_pipeline(&[("EVAL_RO return(1) 0", "-NOAUTH")]).await;
        client.run_pipeline(&["AUTH job p", "ERASE k"]).await;
        let steps = [
            (&*wrap_commands("SET k 1; SET {k}a 1; MGET k {k}a"), "*[$null $1]"),
            (&wrap_commands("RENAME {k}a k"), "-ERASED"),
            ("SCRIPT FLUSH", "-NOPERM"),
            ("AUTH reader p", "+OK"),
            (&wrap_commands("GET {k}a"), "-NOPERM"),
            ("SCRIPT LOAD return(1)", "-NOPERM"),
            (&wrap_read_only("DEL {k}a"), "-ERR Write commands are not allowed"),
            ("MULTI", "+OK"),
            (&wrap_read_only("GET {k}a"), "+QUEUED"),
            ("EXEC", "*[$1]"),
            ("AUTH admin p", "+OK"),
        ];
        client.check_pipeline(&steps).await;
        for command in [
            "FLUSHALL",
            "TIERKV UNBLOCK k",
            "CONFIG GET a",
            "IMPORT k 0 STRING v",
            "ERASE k",
            "ONCE k id INCR k",
            "EVAL a 0",
            "AUTH p",
            "KEYS *",
        ] {
            client.check_pipeline(&[(&wrap_commands(command), "-ERR This command is not")]).await;
        }
        let steps = [("AUTH job p", "+OK"), (&wrap_commands("DEL k"), "-ERR the direct port")];
        node.connect().check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn script_without_keys_runs_on_the_entry_node() {
    let node = start_single_node(ServerConfig::default()).await;
    let steps = [
        ("EVAL return(ARGV) 0 a", "*[$a]"),
        ("EVAL return(redis.call('get','k')) 0", "-ERR a script that uses keys must declare one"),
        ("EVAL return(redis.call('time')[2]-redis.call('time')[2]) 0", ":-1"),
        ("MULTI", "+OK"),
        ("EVAL return(1) 0", "+QUEUED"),
        ("EXEC", "*[:1]"),
        ("EVAL return(1) 2 a b", "-CROSSSLOT"),
        ("EVAL return(1) -1", "-ERR Number of keys can't be negative"),
        ("EVAL return(1) 2 a", "-ERR Number of keys can't be greater"),
        (&format!("EVAL {} 0", "-".repeat(300_000)), "-ERR script exceeds maximum allowed size"),
    ];
    node.connect_to_port(Port::Proxy).check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn scripts_need_the_upgrade() {
    let [node] =
        Deployment { features: FeatureSet::EMPTY, ..Default::default() }.start_nodes().await;
    let error = "-ERR scripts are not enabled";
    node.connect()
        .check_pipeline(&[("EVAL return 1 k", error), ("SCRIPT LOAD return", error)])
        .await;
}

/// A script that sets `k` to expire `ttl_ms` after the result of `TIME`, and returns its `PTTL`.
fn create_expiry_call(ttl_ms: u64) -> String {
    create_call(&format!(
        "local time = redis.call('time') redis.call('set', 'k', 1) \
         redis.call('pexpireat', 'k', time[1] * 1000 + math.floor(time[2] / 1000) + {ttl_ms}) \
         return redis.call('pttl', 'k')"
    ))
}

/// To a node that was frozen together with its clocks, the store's clock has stepped forward.
#[tokio::test(start_paused = true)]
async fn expiry_from_an_outdated_time_is_not_acknowledged() {
    let deployment = Deployment::default();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    assert_eq!(client.call("SET k old").await, "+OK");
    sleep(Duration::from_millis(1250)).await;
    deployment.backend.set_clock_offset_ms(20_000);
    client.check_pipeline(&[(&create_expiry_call(15_000), "-INDETERMINATE")]).await;
    deployment.backend.set_clock_offset_ms(0);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(client.call("GET k").await, "$old");
}

#[tokio::test(start_paused = true)]
async fn time_of_a_script_is_that_of_its_transaction() {
    let node = start_single_node(ServerConfig::default()).await;
    // Each call returns a later microsecond, so this slot's `TIME` ends 50 ms ahead.
    let other_call = "EVAL for\t_=1,50000\tdo\tredis.call('time')\tend 1 other";
    let steps = [(other_call, "$null"), (&create_expiry_call(15_000), ":15000")];
    node.connect().check_pipeline(&steps).await;
}
