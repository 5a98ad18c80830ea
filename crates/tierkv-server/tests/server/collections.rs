//! Sorted sets, sets, lists and paged hashes, with the other features of the server.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tierkv_commands::{
    MemoryKeyspace, OwnedArguments, Protocol, ReplyWriter, execute, resolve_command,
};
use tierkv_engine::StoredSnapshot;
use tierkv_format::collection::CollectionView;
use tierkv_format::ledger::Deletion;
use tierkv_format::{Feature, FeatureSet, KeyHasher};
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tierkv_server::{Port, ServerConfig};
use tierkv_store::Latency;
use tierkv_testkit::exact_reply::ExactReply;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::harness::{Deployment, Node, start_single_node, wait_until};

/// Returns `command`, followed by `template` for each number, which replaces `#`.
pub fn repeat_operands(command: &str, template: &str, numbers: std::ops::Range<usize>) -> String {
    numbers.fold(command.into(), |text, number| {
        text + " " + &template.replace('#', &number.to_string())
    })
}

pub async fn run_transaction(client: &mut Client, commands: &[&str]) -> String {
    client.run_pipeline(&[&["MULTI"], commands, &["EXEC"]].concat()).await.pop().unwrap()
}

pub fn create_deployment() -> Deployment {
    Deployment { namespace_count: 1, ..Deployment::default() }
}

pub async fn flush_memtable(node: &Node) {
    node.cluster.list_owned_namespaces()[0].flush_memtable().await.unwrap();
}

pub fn run_on_model(model: &mut MemoryKeyspace, command: &str) -> String {
    let (arguments, mut output) = (OwnedArguments::from_iter(command.split(' ')), Vec::new());
    let mut writer = ReplyWriter::new(&mut output, Protocol::Resp2);
    execute(resolve_command(arguments.view()).unwrap(), arguments.view(), model, &mut writer);
    format!("{:#}", ExactReply::read_from(&mut &output[..]).unwrap())
}

/// `#` is a random number, and `*` repeats the rest for many numbers.
const RANDOM_COMMANDS: &str = "ZADD z # m#,ZADD z # m#,ZINCRBY z # m#,ZREM z m#,ZPOPMIN z 3,\
    ZADD z*# m#,ZREMRANGEBYRANK z # -1,ZREMRANGEBYSCORE z # #,ZCOUNT z # #,ZRANK z m#,\
    ZUNIONSTORE z 2 z s,SADD s m#,SREM s m#,SADD s*m#,SREM s*m#,SISMEMBER s m#,SMOVE s t m#,\
    LPUSH l e#,RPUSH l*e#,LTRIM l 1 #,LREM l 0 e#,LSET l # x,LINSERT l AFTER e# y,RPOPLPUSH l l,\
    LMOVE l k LEFT LEFT,HSET h f# #,HINCRBY h c# 1,HDEL h f#,HDEL h*f#,HGET h f#,\
    HSET h*f# a-value-that-makes-the-hash-large-enough-for-pages,\
    HSET h*g# a-value-that-makes-the-hash-large-enough-for-pages,\
    HEXPIREAT h 9000000000 FIELDS 1 g300,HPERSIST h FIELDS 1 g300,HPERSIST h FIELDS 1 g300,\
    EXPIREAT z 9000000000#,PERSIST z,EXPIREAT l 9000000000#,EXPIREAT h 9000000000#";
const FULL_READS: &str = "ZRANGE z 0 -1 WITHSCORES,SMEMBERS s,SMEMBERS t,LRANGE l 0 -1,\
    LRANGE k 0 -1,HGETALL h,EXPIRETIME z,EXPIRETIME l,EXPIRETIME h";

fn expand_command(template: &str, random: &mut StdRng) -> String {
    let (command, repeated) = template.split_once('*').unwrap_or((template, ""));
    let words = command.split(' ').map(|word| match word {
        "z" | "s" | "t" | "l" | "k" | "h" => format!("{{tag}}{word}"),
        _ => word.replace('#', &random.random_range(0..600).to_string()),
    });
    let command = Vec::from_iter(words).join(" ");
    let (start, count) = (random.random_range(0..300), random.random_range(1..400));
    repeat_operands(&command, repeated, start..start + if repeated.is_empty() { 0 } else { count })
}

pub async fn take_owner(nodes: &mut Vec<Node>) -> Node {
    let is_owner = |node: &Node| !node.cluster.list_owned_namespaces().is_empty();
    wait_until(|| nodes.iter().any(is_owner)).await;
    nodes.remove(nodes.iter().position(is_owner).unwrap())
}

/// Returns whether all replies equal the model's, while owners flush, compact, evict and fail.
async fn are_replies_like_the_model(seed: u64) -> bool {
    let (mut deployment, mut random) = (create_deployment(), StdRng::seed_from_u64(seed));
    (deployment.engine_config.flush_log_count, deployment.engine_config.batch_bytes) =
        (8, 16 << 10);
    (deployment.row_cache_bytes, deployment.disk_cache_bytes) =
        ((seed as usize % 2) << 26, 64 << 20);
    let (mut nodes, mut model) = (Vec::new(), MemoryKeyspace::new(1));
    for index in 0..3 {
        nodes.push(deployment.start_node(index).await);
    }
    let (templates, mut compaction_count) = (Vec::from_iter(RANDOM_COMMANDS.split(',')), 0);
    for _ in 0..4 {
        sleep(Duration::from_secs(60)).await;
        let node = take_owner(&mut nodes).await;
        let mut client = node.connect_to_port(Port::Proxy);
        for _ in 0..random.random_range(40..100) {
            let commands = Vec::from_iter(
                (0..random.random_range(1..8))
                    .map(|_| expand_command(templates.choose(&mut random).unwrap(), &mut random)),
            );
            let commands = Vec::from_iter(commands.iter().map(String::as_str));
            let expected =
                Vec::from_iter(commands.iter().map(|line| run_on_model(&mut model, line)));
            let actual = match random.random_bool(0.3) {
                true => run_transaction(&mut client, &commands).await,
                false => format!("*[{}]", client.run_pipeline(&commands).await.join(" ")),
            };
            if actual != format!("*[{}]", expected.join(" ")) {
                return false;
            }
        }
        compaction_count += node.engine.get_statistics().compaction_steps_total;
        node.cut_off_store();
        let other_addresses = Vec::from_iter(nodes.iter().map(|node| node.peer_address));
        deployment.network.partition(&[node.peer_address], &other_addresses);
        let successor = take_owner(&mut nodes).await;
        for read in FULL_READS.split(',').map(|template| expand_command(template, &mut random)) {
            if successor.connect().call(&read).await != run_on_model(&mut model, &read) {
                return false;
            }
        }
        node.backend.set_client_faults([]);
        deployment.network.heal();
        nodes.extend([node, successor]);
    }
    assert!(compaction_count > 0);
    true
}

#[tokio::test(start_paused = true)]
async fn collections_survive_replays_flushes_and_compactions() {
    for seed in 0..6 {
        assert!(are_replies_like_the_model(seed).await, "seed {seed}");
    }
    let counts = take_probe_counts();
    for name in ["edit_replayed", "paged_row_logged", "paged_row_flushed", "row_patched_in_place"] {
        assert!(counts[&*format!("engine.{name}")] > 20, "{name}: {counts:?}");
    }
    plant_bug(Some("edit_omits_earlier_changes"));
    assert!(!are_replies_like_the_model(1).await || !are_replies_like_the_model(3).await);
}

#[tokio::test(start_paused = true)]
async fn change_to_a_large_value_logs_little_and_is_invisible_until_its_commit() {
    for (command, template, count_command) in [
        ("ZADD k", "# member-#", "ZCARD k"),
        ("SADD k", "member-#", "SCARD k"),
        ("RPUSH k", "element-#", "LLEN k"),
        ("HSET k", "field-# #", "HLEN k"),
    ] {
        let [node] = create_deployment().start_nodes().await;
        let (mut writer, mut reader) = (node.connect_to_port(Port::Proxy), node.connect());
        assert_eq!(writer.call(&repeat_operands(command, template, 0..50_000)).await, ":50000");
        let first_bytes = node.engine.get_statistics().log_bytes_total;
        for count in (50_000..50_040).step_by(2) {
            let numbers = [count, count + 1];
            writer
                .send(&numbers.map(|next| repeat_operands(command, template, next..next + 1)))
                .await;
            sleep(Duration::from_millis(5)).await;
            assert_eq!(reader.call(count_command).await, format!(":{count}"));
            writer.receive_replies(2).await;
        }
        let statistics = node.engine.get_statistics();
        assert!(statistics.log_bytes_total - first_bytes < 20 * 400, "{command}");
        assert!((first_bytes..4 * first_bytes).contains(&statistics.memtable_bytes), "{command}");
    }
}

#[tokio::test(start_paused = true)]
async fn list_of_tiny_elements_is_logged_at_every_length() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.call(&repeat_operands("RPUSH k", "x", 0..140)).await;
    for length in (1..140).rev() {
        client.call("LTRIM k 1 -1").await;
        let snapshot =
            StoredSnapshot::open(node.engine.get_tree_context().clone(), 0).await.unwrap();
        let (records, _) =
            snapshot.scan(0, 1 << 20, Instant::now() + Duration::from_secs(5)).await.unwrap();
        assert_eq!(
            CollectionView::from_record(records[0].view()).unwrap().get_member_count(),
            length
        );
    }
}

#[tokio::test(start_paused = true)]
async fn flush_encodes_a_paged_hash_again_unless_it_has_changed_since() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    let key = KeyHasher::new(node.engine.get_cluster_record().hash_seed).hash_key(b"k");
    client.call(&repeat_operands("HSET k", "field-# #", 0..5000)).await;
    for (later_command, expected, is_paged) in
        [("HINCRBY k n 1", "$2", true), ("PING", "$3", false)]
    {
        client.call("HINCRBY k n 1").await;
        node.backend.set_latency(Latency::Fixed(Duration::from_millis(300)));
        let run_later_command = async {
            sleep(Duration::from_millis(500)).await;
            client.call(later_command).await
        };
        tokio::join!(flush_memtable(&node), run_later_command);
        sleep(Duration::from_secs(2)).await;
        let snapshot = node.cluster.list_owned_namespaces()[0].read(&[key]).wait().await.unwrap();
        assert_eq!(
            snapshot.records[0].as_ref().unwrap().view().get_paged_value().is_some(),
            is_paged
        );
        assert_eq!(
            client.call("HMGET k n field-7 absent").await,
            format!("*[{expected} $7 $null]")
        );
    }
}

#[tokio::test(start_paused = true)]
async fn refused_transaction_and_oversized_write_change_nothing() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect_to_port(Port::Proxy);
    let push = format!("RPUSH {{k}}list {}", "v".repeat(9 << 20));
    client.run_pipeline(&[&repeat_operands("ZADD {k}", "# m#", 0..1000), &push]).await;
    // The queued write leaves a version that later commands change in place.
    let start = ["ZADD {k} 5 queued", "MULTI", "ZADD {k} 1 new", "ZREMRANGEBYRANK {k} 0 9"];
    let commands = [&start[..], &["LPOS {k}list absent"; 100], &["EXEC"]].concat();
    assert!(client.run_pipeline(&commands).await.pop().unwrap().contains("too much stored data"));
    let steps = [
        ("ZCARD {k}", ":1001"),
        ("ZMSCORE {k} m0 new queued", "*[$0 $null $5]"),
        (&push, "-ERR collection exceeds maximum allowed size (16777216 bytes)"),
        (&push.replace("list", "other"), ":1"),
        ("RPOPLPUSH {k}other {k}list", "-ERR collection exceeds maximum allowed size"),
        ("LLEN {k}list", ":1"),
        ("LLEN {k}other", ":1"),
        (&repeat_operands("ZUNION 5000", "{k}", 0..5000), "-ERR the command would process more"),
        ("ZRANDMEMBER {k} -1000001", "-ERR the command"),
    ];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn repeat_gets_applied_only_if_the_reply_held_a_member() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client
        .run_pipeline(&["ZADD z 1 secret-a 2 secret-b 3 c", "RPUSH {z}l secret-c secret-d"])
        .await;
    let requests = [
        ("ONCE z 1 ZPOPMIN z 2", "*[$secret-a $1 $secret-b $2]", "-APPLIED"),
        ("ONCE z 2 ZINCRBY z 0.5 c", "$3.5", ",3.5"),
        ("ONCE z 3 LPOP {z}l", "$secret-c", "-APPLIED"),
        ("ONCE z 4 LPOP {z}absent 2", "*null", "_null"),
        ("ONCE z 5 ZPOPMAX {z}absent 2", "*[]", "*[]"),
    ];
    client.check_pipeline(&requests.map(|(request, first, _)| (request, first))).await;
    let transaction = ["ONCE z 6", "LPOP {z}l", "ZCARD z"];
    assert_eq!(run_transaction(&mut client, &transaction).await, "*[$secret-d :1]");
    flush_memtable(&node).await;
    client.call("HELLO 3").await;
    client.check_pipeline(&requests.map(|(request, _, repeat)| (request, repeat))).await;
    assert!(run_transaction(&mut client, &transaction).await.starts_with("-APPLIED"));
    let steps = [
        ("ONCE z 1 ZPOPMIN z 3", "-ERR this request ID was used with other"),
        ("ONCE z 7 ZPOPMIN z 5", "*[*[$c ,3.5]]"),
    ];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn ledger_records_removed_members_but_not_trimmed_ones() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    let recorded = "ZREM K a,ZPOPMIN K,ZMPOP 1 K MAX,ZREMRANGEBYLEX K - +,SREM K a,SPOP K,\
        SMOVE K K2 a,LREM K 0 a,RPOP K,LMPOP 1 K LEFT,RPOPLPUSH K K2";
    let unrecorded = "ZREMRANGEBYSCORE K 0 5,ZREMRANGEBYRANK K 0 5,LTRIM K 1 0,RPOPLPUSH K K";
    for (commands, expected) in [(recorded, true), (unrecorded, false)] {
        for (index, removal) in commands.split(',').enumerate() {
            let name = format!(" {{{expected}{index}}}");
            let creation = match &removal[..1] {
                "Z" => "ZADD K 1 a",
                "S" => "SADD K a",
                _ => "RPUSH K a",
            };
            client.run_pipeline(&[creation, removal].map(|line| line.replace(" K", &name))).await;
            let hasher = KeyHasher::new(node.engine.get_cluster_record().hash_seed);
            let key = hasher.hash_key(name.trim().as_bytes());
            for (deletion, expected) in [(Deletion::Field(b"a"), expected), (Deletion::Key, false)]
            {
                let entry_key = node.engine.get_ledger_key().compute_entry_key(key, deletion);
                let read = node.cluster.list_owned_namespaces()[0].read(&[entry_key.view()]);
                assert_eq!(read.wait().await.unwrap().records[0].is_some(), expected, "{removal}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn key_commands_apply_to_small_and_large_collections_through_any_node() {
    let nodes: [Node; 2] = Deployment::default().start_nodes().await;
    let key = nodes[0].find_owned_key();
    let [mut other, mut client] = nodes.each_ref().map(|node| node.connect_to_port(Port::Proxy));
    let types = [("ZADD", "# m#", "zset"), ("SADD", "m#", "set"), ("RPUSH", "m#", "list")];
    for ((command, template, name), count) in
        types.into_iter().flat_map(|kind| [(kind, 2), (kind, 999)])
    {
        let mut call =
            async |line: &str| client.call(&line.replace(" K", &format!(" {key}"))).await;
        let add = |numbers| repeat_operands(&format!("{command} {key}"), template, numbers);
        assert_eq!(call(&add(0..count)).await, format!(":{count}"));
        assert_eq!(call("TYPE K").await, format!("+{name}"));
        assert!(call("GET K").await.starts_with("-WRONGTYPE"));
        for (filter, expected) in [(name, true), ("hash", false)] {
            let mut pages = vec![call(&format!("SCAN 0 TYPE {filter}")).await];
            while let Some(cursor) =
                pages.last().unwrap()[3..].split(' ').next().filter(|text| *text != "0")
            {
                pages.push(call(&format!("SCAN {cursor} TYPE {filter}")).await);
            }
            assert_eq!(pages.concat().contains(&key), expected);
        }
        assert_eq!([call("EXPIRE K 5").await, call("WATCH K").await], [":1", "+OK"]);
        other.call(&add(count..count + 1)).await;
        assert_eq!([call("MULTI").await, call("DEL K").await, call("EXEC").await][2], "*null");
        sleep(Duration::from_secs(6)).await;
        assert_eq!(call(&add(0..count)).await, format!(":{count}"));
        assert_eq!([call("DEL K").await, call("EXISTS K").await], [":1", ":0"]);
    }
    client.run_pipeline(&[&repeat_operands("SADD a", "m#", 0..999), "ERASE a"]).await;
    let steps = [
        ("SCARD a", ":0"),
        ("SUNION a b", "-CROSSSLOT"),
        ("SUNIONSTORE c b", "-CROSSSLOT"),
        ("ZUNION 0 a", "-ERR at least 1 input key"),
        ("ZADD {b}1 1 x", ":1"),
        ("ZRANGEBYSCORE {b}1 0 5 LIMIT -1 1", "*[]"),
        ("ZUNION 2 {b}1 {b}2", "*[$x]"),
    ];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn no_collection_is_written_without_the_feature() {
    let features = FeatureSet::from_bits(
        FeatureSet::SUPPORTED.to_bits() & !(1 << Feature::Collections as u32),
    );
    let [node] = Deployment { features, ..create_deployment() }.start_nodes().await;
    let steps = ["ZADD k 1 a", "SADD k a", "ONCE k id LPUSH k a"]
        .map(|write| (write, "-ERR sorted sets, sets and lists are not enabled"));
    node.connect_to_port(Port::Proxy)
        .check_pipeline(&[&steps[..], &[("EXISTS k", ":0")]].concat())
        .await;
}
