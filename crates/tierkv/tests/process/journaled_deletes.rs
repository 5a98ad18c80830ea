//! The deletes of transactions and scripts in the backup's journal (Z4).

use serde_json::json;

use crate::backup::{create_backup_command, promote, run_commands, start_backup_store};
use crate::harness::{
    Client, Cluster, ObjectStore, Reply, SMALL_SIZE_FLAGS, run_to_success, wait_until,
};

fn start_promoted_cluster(mut cluster: Cluster, target: ObjectStore) -> Cluster {
    cluster.kill_all_nodes();
    promote(&target);
    Cluster::start_on_store(target, 1, SMALL_SIZE_FLAGS.to_owned())
}

fn run_lines(client: &mut Client, lines: &str) -> Vec<Reply> {
    run_commands(client, lines.split(',').map(String::from))
}

#[test]
fn journal_has_the_last_change_that_a_transaction_made_to_a_paged_value() {
    let (cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    let mut client = cluster.create_client();
    let long_value = "v".repeat(40);
    let create_lines = |index| {
        [
            format!("ZADD {{k}}z {index} m{index}"),
            format!("SADD {{k}}s m{index}"),
            format!("SADD {{k}}t m{index}"),
            format!("RPUSH {{k}}l m{index}"),
            format!("HSET {{k}}h m{index} {long_value}"),
        ]
    };
    run_commands(&mut client, (0..700).flat_map(create_lines));
    run_to_success(&mut create_backup_command(&cluster, &target));
    // A recent write keeps the hash paged.
    run_lines(&mut client, "HSET {k}h m8 new,HSET {k}h m9 new");
    run_lines(
        &mut client,
        "MULTI,ZADD {k}z 1000 new,ZREM {k}z m1,SREM {k}s m1,SREM {k}s m2,SREM {k}s m3,LPOP {k}l,\
         RPUSH {k}l new,HDEL {k}h m1,HDEL {k}h m2,EXEC",
    );
    let script = "redis.call('SREM', KEYS[1], 'm1') return redis.call('SREM', KEYS[1], 'm2')";
    assert_eq!(client.run_command(&["EVAL", script, "1", "{k}t"]), Reply::Integer(1));
    let reads =
        "ZCARD {k}z,ZSCORE {k}z m1,SCARD {k}s,SCARD {k}t,LLEN {k}l,LINDEX {k}l -1,HLEN {k}h";
    let expected = run_lines(&mut client, reads);
    let promoted = start_promoted_cluster(cluster, target);
    assert_eq!(run_lines(&mut promoted.create_client(), reads), expected);
}

#[test]
fn retry_of_a_deleting_script_waits_for_the_journal() {
    let (cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    let mut client = cluster.create_client();
    run_lines(&mut client, "SET card 7,SET other 8");
    run_to_success(&mut create_backup_command(&cluster, &target));
    client.retried_codes.clear();
    let script =
        "if redis.call('GET', KEYS[1]) == '7' then redis.call('DEL', KEYS[1]) end return 1";
    let [delete, unrelated] = ["card", "other"].map(|key| ["EVAL", script, "1", key]);

    target.set_faults(json!([{"fault": "unavailable"}]));
    let recorded = [&["ONCE", "card", "id"][..], &delete].concat();
    for command in [&delete[..], &delete, &recorded, &recorded] {
        assert_eq!(client.run_command(command).get_error_code(), Some("INDETERMINATE"));
    }
    assert_eq!(client.run_command(&unrelated), Reply::Integer(1));
    assert_eq!(client.run_command(&["EVAL_RO", script, "1", "card"]), Reply::Integer(1));
    target.set_faults(json!([]));
    wait_until("the retry is acknowledged", || client.run_command(&delete) == Reply::Integer(1));
    let promoted = start_promoted_cluster(cluster, target);
    assert_eq!(run_lines(&mut promoted.create_client(), "EXISTS card"), [Reply::Integer(0)]);
}

#[test]
fn retry_of_a_deleting_script_after_a_restart_waits_for_the_next_pass() {
    let (mut cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    let mut client = cluster.create_client();
    run_lines(&mut client, "SADD {k}index {k}1 {k}2,MSET {k}1 row {k}2 row,SET lock 1");
    run_to_success(&mut create_backup_command(&cluster, &target));
    run_lines(&mut client, "DEL lock");
    client.retried_codes.clear();
    let script = "for _, key in ipairs(redis.call('SMEMBERS', KEYS[1])) do redis.call('DEL', key) end \
                  redis.call('DEL', KEYS[1]) return 1";
    let delete = ["EVAL", script, "1", "{k}index"];
    target.set_faults(json!([{"fault": "unavailable"}]));
    assert_eq!(client.run_command(&delete).get_error_code(), Some("INDETERMINATE"));
    cluster.kill_all_nodes();
    target.set_faults(json!([]));
    cluster.start_node(0);

    let mut client = cluster.create_client();
    let acquire = ["EVAL", "return redis.call('SET', KEYS[1], 1, 'NX') and 1", "1", "lock"];
    run_lines(&mut client, "EXISTS lock");
    client.retried_codes.clear();
    wait_until("deletes succeed", || client.run_command(&["DEL", "other"]) == Reply::Integer(0));
    assert_eq!(client.run_command(&acquire), Reply::Integer(1));
    for _ in 0..3 {
        assert_eq!(client.run_command(&delete).get_error_code(), Some("INDETERMINATE"));
    }
    run_to_success(&mut create_backup_command(&cluster, &target));
    wait_until("the retry is acknowledged", || client.run_command(&delete) == Reply::Integer(1));
    let promoted = start_promoted_cluster(cluster, target);
    assert_eq!(run_lines(&mut promoted.create_client(), "EXISTS {k}1 {k}2"), [Reply::Integer(0)]);
}
