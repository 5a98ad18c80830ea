//! The deletes of transactions and scripts in the backup's journal (Z4).

use crate::backup::{create_backup_command, promote, run_commands, start_backup_store};
use crate::harness::{Client, Cluster, ObjectStore, Reply, SMALL_SIZE_FLAGS, run_to_success};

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
