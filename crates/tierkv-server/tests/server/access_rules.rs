//! `read_prefixes`, `write_prefixes` and `allow_erase` on every route to a key. A tab in a script stands for a space.

use std::time::Duration;

use tierkv_commands::{COMMANDS, CommandId, CommandKind, KeyRange, Role};
use tierkv_format::StoredSettings;
use tierkv_server::{Port, Users};
use tokio::time::sleep;

use crate::client::Client;
use crate::erase_blocks::store_settings;
use crate::harness::{Deployment, Node};

/// Each user has the password `p`.
pub fn load_users(definitions: &[(&str, &str)]) -> Users {
    let format_user = |(name, fields): &(&str, &str)| {
        format!("[users.{name}]\npasswords = ['p']\n{}\n", fields.replace("; ", "\n"))
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, String::from_iter(definitions.iter().map(format_user))).unwrap();
    Users::load(None, Some(file.path()), None).unwrap()
}

pub fn create_deployment() -> Deployment {
    let mut deployment = Deployment::default();
    deployment.server_config.allow_flush = true;
    deployment.server_config.split_transactions = true;
    deployment.server_config.users = load_users(&[
        ("root", "role = 'admin'"),
        ("a", "role = 'admin'; read_prefixes = ['a:']"),
        ("b", "role = 'write'; read_prefixes = ['b:', 'a:shared']; write_prefixes = ['b:']"),
        ("loader", "role = 'write'; read_prefixes = []; write_prefixes = ['a:']"),
        ("keeper", "role = 'admin'; allow_erase = false"),
    ]);
    deployment
}

pub async fn connect_as(node: &Node, port: Port, user: &str) -> Client {
    let mut client = node.connect_to_port(port);
    assert_eq!(client.call(&format!("AUTH {user} p")).await, "+OK");
    client
}

pub async fn set_erase_prefix(nodes: &[Node], prefix: &str) {
    let erase_prefixes = Some([prefix.to_owned()].into_iter().collect());
    store_settings(&nodes[0], StoredSettings { erase_prefixes, ..Default::default() }).await;
    sleep(Duration::from_secs(60)).await;
}

/// Returns a script that declares `key` and runs `command`.
pub fn wrap_in_script(key: &str, command: &str) -> String {
    format!("EVAL return(redis.call(unpack(ARGV))) 1 {key} {command}")
}

const TYPES: [(&str, &str); 5] =
    [("SET", "1"), ("HSET", "1 1"), ("ZADD", "1 1"), ("SADD", "1"), ("RPUSH", "1")];

/// Returns each command with keys, with a key of team `b` at each argument index, on each route.
/// It does not use the key ranges of the command table, so it also finds an error in them.
fn list_probes() -> Vec<String> {
    let mut probes = Vec::new();
    for command in COMMANDS.iter().filter(|command| command.keys != KeyRange::None) {
        let min_count = usize::from(command.arity.unsigned_abs()) - 1;
        for count in min_count..=min_count + if command.arity < 0 { 2 } else { 0 } {
            for (index, (type_name, _)) in (0..count).flat_map(|index| TYPES.map(|t| (index, t))) {
                // The other arguments are numbers, apart from up to `own_count` leading keys.
                for own_count in [0, 1, count] {
                    let own_key = format!("a:{{t}}{}", probes.len());
                    let mut arguments = vec!["1".to_owned(); count];
                    arguments[..own_count].fill(own_key.clone());
                    arguments[index] = format!("b:{{t}}{type_name}");
                    if command.id == CommandId::BitOp && index > 0 {
                        arguments[0] = "OR".into();
                    }
                    let text = format!("{} {}", command.name, arguments.join(" "));
                    probes.push(format!("ONCE {own_key} {} {text}", probes.len()));
                    probes.push(wrap_in_script(&own_key, &text));
                    probes.extend(["MULTI".into(), text.clone(), "EXEC".into(), text]);
                    probes.extend((command.id == CommandId::Watch).then(|| "UNWATCH".into()));
                }
            }
        }
    }
    probes.extend(["KEYS *", "DBSIZE"].map(String::from));
    probes
}

/// Returns the replies to the probes of team `a`, while the only other keys start with `other_prefix`.
async fn run_probes(other_prefix: &str, probes: &[String]) -> Vec<String> {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    let mut root = connect_as(&nodes[0], Port::Proxy, "root").await;
    let keys = TYPES.map(|(name, _)| format!("{other_prefix}{{t}}{name}"));
    for ((name, operands), key) in TYPES.iter().zip(&keys) {
        root.call(&format!("{name} {key} {operands}")).await;
    }
    assert_eq!(root.call(&format!("WATCH {}", keys.join(" "))).await, "+OK");
    let mut clients = Vec::new();
    for node in &nodes {
        clients.push(connect_as(node, Port::Proxy, "a").await);
    }
    let mut replies = Vec::new();
    for client in &mut clients {
        for chunk in probes.chunks(600) {
            replies.extend(client.run_pipeline(chunk).await);
        }
    }
    let exists = format!("EXISTS {}", keys.join(" "));
    root.check_pipeline(&[("MULTI", "+OK"), (&exists, "+QUEUED"), ("EXEC", "*[:5]")]).await;
    replies
}

#[tokio::test(start_paused = true)]
async fn no_command_changes_or_depends_on_a_key_of_another_team() {
    let probes = list_probes();
    let (replies, replies_without_keys) =
        (run_probes("b:", &probes).await, run_probes("c:", &probes).await);
    for ((probe, actual), expected) in probes.iter().cycle().zip(&replies).zip(replies_without_keys)
    {
        assert_eq!(*actual, expected, "{probe}");
    }
    assert!(replies.iter().filter(|reply| reply.starts_with("-NOPERM")).count() > probes.len() / 2);
    assert!(replies.iter().filter(|reply| !reply.starts_with('-')).count() > probes.len() / 2);
}

#[tokio::test(start_paused = true)]
async fn every_command_is_denied_unless_its_keys_or_its_name_are_allowed() {
    const ALLOWED_NAMES: &str = "hello auth quit reset ping echo select readonly readwrite asking wait \
        waitaof time command info multi exec discard unwatch scan keys dbsize";
    let [node] = create_deployment().start_nodes().await;
    for port in [Port::Cluster, Port::Proxy, Port::Shard] {
        let mut client = connect_as(&node, port, "a").await;
        for command in &COMMANDS {
            let count =
                usize::from(command.arity.unsigned_abs()) - 1 + usize::from(command.is_script());
            let text = command.name.to_owned() + &" 1".repeat(count);
            if !ALLOWED_NAMES.split(' ').any(|name| name == command.name) {
                client.check_pipeline(&[(&text, "-NOPERM")]).await;
            }
        }
        for text in [
            "CONFIG SET a b",
            "CLIENT LIST",
            "SLOWLOG GET",
            "SCRIPT FLUSH",
            "SCRIPT SHOW 1",
            "TIERKV HOTKEYS",
            "TIERKV DRAIN",
            "TIERKV DIGEST b:1",
            "TIERKV UNBLOCK b:1",
            "TIERKV WARM 0 a",
            "TIERKV INGEST BEGIN 0 1 1",
            "TIERKV INGEST RAISEFLOOR 0",
            "ONCE a:{t} id TIERKV UNBLOCK b:{t}",
            "ONCE b:{t} id SET a:{t} 1",
            "MGET a:1 b:1",
            "MSET a:1 1 b:1 1",
            "GET a",
        ] {
            client.check_pipeline(&[(text, "-NOPERM")]).await;
        }
        let steps = [
            ("ACL WHOAMI", "$a"),
            ("ACL WRITEPREFIXES", "*[$a:]"),
            ("CLUSTER KEYSLOT b", ":3300"),
            ("TIERKV UNBLOCK a:1", ":0"),
            ("GET a:1", "$null"),
        ];
        client.check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reads_and_writes_need_their_own_rights() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    for (index, node) in nodes.iter().enumerate() {
        let mut loader = connect_as(node, Port::Proxy, "loader").await;
        let steps = [("SET a:shared{t} 5", "+OK"), ("ZADD a:z GT 1 m", [":1", ":0"][index])];
        loader.check_pipeline(&steps).await;
        for text in [
            "GET a:shared{t}",
            "SET a:shared{t} 1 GET",
            "SET a:shared{t} 1 IFEQ 5",
            "INCRBY a:shared{t} 0",
            "GETEX a:shared{t}",
            "ZADD a:z INCR 0 m",
            "ZADD a:z XX XX XX XX XX XX CH 1 m",
            "RENAME a:shared{t} a:{t}",
            "WATCH a:z",
            "ZREMRANGEBYSCORE a:z 5 6",
            "ZREMRANGEBYLEX a:z [a [b",
            "ZREMRANGEBYRANK a:z 0 0",
            "ONCE a:z id ZPOPMIN a:z",
            &wrap_in_script("a:{t}", "GET a:shared{t}"),
        ] {
            loader.check_pipeline(&[(text, "-NOPERM")]).await;
        }
        let steps = [
            ("COPY a:shared{t} b:{t} REPLACE", ":1"),
            ("BITOP OR b:{t} a:shared{t}", ":1"),
            ("MGET b:{t} a:shared{t}", "*[$5 $5]"),
            (&wrap_in_script("b:{t}", "GET a:shared{t}"), "$5"),
            (&wrap_in_script("a:shared{t}", "DEL a:shared{t}"), "-NOPERM"),
            ("EVAL return(redis.acl_check_cmd('del',KEYS[1])) 1 a:shared{t}", "$null"),
            ("EVAL return(ARGV) 1 b:{t} x", "*[$x]"),
            ("COPY b:{t} a:shared{t} REPLACE", "-NOPERM"),
            ("RENAME a:shared{t} b:{t}", "-NOPERM"),
            ("PERSIST a:shared{t}", "-NOPERM"),
        ];
        connect_as(node, Port::Proxy, "b").await.check_pipeline(&steps).await;
    }
}

#[test]
fn write_whose_reply_can_hold_data_needs_the_read_right() {
    use tierkv_commands::KeyAccess::Write;
    for command in COMMANDS.iter().filter(|command| command.kind == CommandKind::Write) {
        let arguments = tierkv_commands::OwnedArguments::from_iter([command.name, "1", "1", "1"]);
        let [access, _] = command.get_key_access(arguments.view()).unwrap();
        assert!(command.is_reply_storable(arguments.view()) || access != Write, "{}", command.name);
        assert_eq!(command.role, Role::Write);
    }
}

async fn check_scans(node: &Node, port: Port) {
    let mut client = connect_as(node, port, "b").await;
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    while keys.is_empty() || cursor != "0" {
        let reply = client.call(&format!("SCAN {cursor}")).await;
        let mut words = reply.split(['*', '[', ']', '$', ' ']).filter(|word| !word.is_empty());
        cursor = words.next().unwrap().into();
        keys.extend(words.map(String::from));
    }
    keys.sort();
    assert_eq!(keys, ["a:shared", "b:1", "b:2"]);
    let steps = [
        ("DBSIZE", ":3"),
        ("KEYS a*", "*[$a:shared]"),
        ("SCAN RESTRICTED  KEYS *", "-ERR invalid cursor"),
    ];
    client.check_pipeline(&steps).await;
}

const SCANNED_KEYS: &str = "MSET a:1 1 a:2 1 a:3 1 a:4 1 a:shared 1 b:1 1 b:2 1 b 1";

#[tokio::test(start_paused = true)]
async fn scans_list_and_count_only_readable_keys() {
    let [node] = create_deployment().start_nodes().await;
    connect_as(&node, Port::Proxy, "root").await.call(SCANNED_KEYS).await;
    check_scans(&node, Port::Cluster).await;
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    connect_as(&nodes[0], Port::Proxy, "root").await.call(SCANNED_KEYS).await;
    check_scans(&nodes[0], Port::Proxy).await;
    check_scans(&nodes[1], Port::Shard).await;
    for node in &nodes {
        let mut client = connect_as(node, Port::Cluster, "loader").await;
        let replies = client.run_pipeline(&["CLIENT ROUTING DIRECT", "SCAN 0"]).await;
        assert!(replies[1].starts_with("-MOVED") || replies[1].ends_with("*[]]"), "{replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn recorded_reply_of_a_script_is_only_for_users_with_the_same_rights() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    let call = format!("ONCE a:{{t}} id {}", wrap_in_script("a:{t}", "INCRBY a:{t}secret 7"));
    for node in &nodes {
        connect_as(node, Port::Proxy, "a").await.check_pipeline(&[(&call, ":7")]).await;
        let reply = connect_as(node, Port::Proxy, "loader").await.call(&call).await;
        assert!(reply.starts_with("-APPLIED") && !reply.contains('7'), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_only_user_cannot_turn_a_string_into_a_hyperloglog() {
    let [node] = create_deployment().start_nodes().await;
    let script = wrap_in_script("a:k", "SETRANGE a:k 0 HYLL");
    let steps =
        [("SET a:k secret", "+OK"), ("SETRANGE a:k 0 HYLL", "-NOPERM"), (&script, "-NOPERM")];
    connect_as(&node, Port::Proxy, "loader").await.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn repeat_with_other_rights_shows_that_a_watch_failed() {
    let [node] = create_deployment().start_nodes().await;
    let transaction = ["MULTI", "ONCE a:k id", &wrap_in_script("a:k", "INCR a:k"), "EXEC"];
    let mut client = connect_as(&node, Port::Proxy, "a").await;
    let mut root = connect_as(&node, Port::Proxy, "root").await;
    client.call("WATCH a:k").await;
    root.call("SET a:k 1").await;
    let reply = client.run_pipeline(&transaction).await.pop().unwrap();
    assert!(reply.contains("null"), "{reply}");
    assert_eq!(root.run_pipeline(&transaction).await.pop().unwrap(), reply);
}

#[tokio::test(start_paused = true)]
async fn repeat_with_other_rights_shows_each_failure_and_no_value() {
    let [node] = create_deployment().start_nodes().await;
    let first = "EVAL return{7,{7,7},redis.call('INCRBY','a:{t}',7)} 1 a:{t}";
    let transaction = ["MULTI", "ONCE a:{t} id", first, "EVAL error(7) 1 a:{t}", "EXEC"];
    let reply = connect_as(&node, Port::Proxy, "a").await.run_pipeline(&transaction).await.pop();
    assert!(reply.unwrap().starts_with("*[*[:7 *[:7 :7] :7] -ERR"));
    for user in ["root", "loader"] {
        let mut client = connect_as(&node, Port::Proxy, user).await;
        let reply = client.run_pipeline(&transaction).await.pop().unwrap();
        assert!(reply.starts_with("*[-APPLIED") && !reply.contains('7'), "{reply}");
        assert_eq!((reply.matches("-APPLIED").count(), reply.matches(" -ERR").count()), (1, 1));
        let reply = client.call(&format!("ONCE a:{{t}} id {first}")).await;
        assert!(reply.contains("other arguments"), "{reply}");
    }
    assert_eq!(connect_as(&node, Port::Proxy, "a").await.call("GET a:{t}").await, "$7");
}

#[tokio::test(start_paused = true)]
async fn user_without_allow_erase_erases_on_no_route() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    set_erase_prefix(&nodes, "user:").await;
    for node in &nodes {
        let steps = [
            ("MSET {t} 1 user:{t} 1", "+OK"),
            ("ERASE {t}", "-NOPERM"),
            ("ONCE {t} id ERASE {t}", "-NOPERM"),
            ("UNLINK {t} user:{t}", "-NOPERM"),
            (&wrap_in_script("{t}", "DEL user:{t}"), "-NOPERM"),
            ("MULTI", "+OK"),
            ("DEL user:{t}", "-NOPERM"),
            ("EXEC", "-EXECABORT"),
            ("DEL {t}", ":1"),
            ("GET user:{t}", "$1"),
            ("SLOWLOG RESET", "+OK"),
        ];
        connect_as(node, Port::Proxy, "keeper").await.check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn queued_delete_erases_only_with_allow_erase() {
    for (bug, expected) in
        [(None, "-ERR erase_prefixes"), (Some("new_prefix_needs_no_right"), "*[:0]")]
    {
        tierkv_runtime::instrument::plant_bug(bug);
        let nodes: [_; 2] = create_deployment().start_nodes().await;
        let mut clients = Vec::new();
        // One node owns the key, and the other forwards the transaction.
        for node in &nodes {
            let mut client = connect_as(node, Port::Proxy, "keeper").await;
            client.check_pipeline(&[("MULTI", "+OK"), ("DEL user:1", "+QUEUED")]).await;
            clients.push(client);
        }
        set_erase_prefix(&nodes, "user:").await;
        for mut client in clients {
            client.check_pipeline(&[("EXEC", expected)]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reload_applies_new_rights_to_open_connections_and_transactions() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = connect_as(&node, Port::Proxy, "b").await;
    client.check_pipeline(&[("MULTI", "+OK"), ("SET b:1 1", "+QUEUED")]).await;
    node.server.replace_users(load_users(&[("b", "role = 'write'; write_prefixes = ['c:']")]));
    let steps =
        [("EXEC", "-EXECABORT"), ("SET b:1 1", "-NOPERM"), ("GET b:1", "$null"), ("INCR c:", ":1")];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn reload_that_lowers_the_role_aborts_the_open_transaction() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = connect_as(&node, Port::Proxy, "root").await;
    let restore = "IMPORT k 0 RESTOREERASED 9000000000000 STRING v";
    client.call("ERASE k").await;
    client.check_pipeline(&[("MULTI", "+OK"), (restore, "+QUEUED")]).await;
    node.server.replace_users(load_users(&[("root", "role = 'write'")]));
    client.check_pipeline(&[("EXEC", "-EXECABORT"), ("GET k", "$null")]).await;
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn owner_needs_the_forwarded_rights() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    connect_as(&nodes[0], Port::Proxy, "root").await.call("SET b:{t} secret").await;
    let mut client = connect_as(&nodes[0], Port::Proxy, "a").await;
    for (bug, command) in [
        ("script_ignores_rights", &*wrap_in_script("a:{t}", "GET b:{t}")),
        ("scan_ignores_rights", "KEYS *"),
    ] {
        let expected = client.call(command).await;
        tierkv_runtime::instrument::plant_bug(Some(bug));
        assert_ne!(client.call(command).await, expected, "{bug}");
    }
}
