//! Promotions after transactions with several rows (Z13).

use super::*;

const TRANSFER: &str = "MULTI; HINCRBY {a}debit sum -30; HINCRBY {a}credit sum 30; EXEC";

async fn create_accounts(world: &Arc<World>) -> Client {
    let (mut client, _) = start_cluster(world).await;
    for name in ["debit", "credit", "third"] {
        run_commands(&mut client, &format!("HSET {{a}}{name} sum 100 note 1")).await;
    }
    run_one_pass(world).await.unwrap();
    client
}

#[test]
fn promotion_has_all_rows_of_the_transactions_that_a_journaled_row_shows() {
    check_rule("journal_omits_transaction_rows", create_parameters(1), |world| async move {
        let mut client = create_accounts(&world).await;
        run_commands(&mut client, "MULTI; HINCRBY {a}credit sum -5; HINCRBY {a}third sum 5; EXEC")
            .await;
        run_commands(&mut client, TRANSFER).await;
        run_commands(&mut client, "HDEL {a}debit note").await;
        let expected = [
            ("HGET {a}debit sum", create_text("70")),
            ("HGET {a}credit sum", create_text("125")),
            ("HGET {a}third sum", create_text("105")),
        ];
        check_promotion(&world, &expected).await;
    });
}

#[test]
fn rows_of_a_transaction_undo_no_later_delete_or_copied_write() {
    check_scenario(create_parameters(1), |world| async move {
        let mut client = create_accounts(&world).await;
        run_commands(&mut client, "MSET {a}copied 1 {a}other 1; SET {a}copied 2").await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "MSET {a}erased <secret> {a}other 2; ERASE {a}erased").await;
        run_commands(&mut client, TRANSFER).await;
        run_commands(&mut client, "HDEL {a}debit note").await;
        assert_backup_lacks(&world, "<secret>");
        let expected = [
            ("GET {a}copied", create_text("2")),
            ("GET {a}erased", Reply::Null),
            ("GET {a}other", create_text("2")),
        ];
        check_promotion(&world, &expected).await;
    });
}

#[test]
fn rows_of_transactions_have_a_memory_limit_and_end_with_a_pass() {
    let mut parameters = Parameters { namespace_count: 1, ..create_parameters(1) };
    parameters.node.engine.write_queue_bytes = 1 << 30;
    check_rule("backup_rows_count_as_backlog", parameters, |world| async move {
        let mut client = create_accounts(&world).await;
        let engine = world.get_process(0).get_node().unwrap().engine.clone();
        let value = "x".repeat(8000);
        run_commands(&mut client, &format!("MSET {{a}}large {value}{value} {{a}}other 1")).await;
        assert_eq!(engine.get_statistics().backup_queue_bytes, 0);
        for batch in 0..40 {
            let rows = (0..125).map(|index| format!(" {{a}}{batch}:{index} {value}"));
            run_commands(&mut client, &format!("MSET{}", String::from_iter(rows))).await;
        }
        let byte_count = engine.get_statistics().backup_queue_bytes;
        assert!((24 << 20..=32 << 20).contains(&byte_count), "{byte_count}");
        sleep(5 * SECOND).await;
        run_commands(&mut client, &format!("SET key {}", value.repeat(3))).await;
        assert!(world.monitor.list_heads()[0].logs.last().unwrap().embedded_copy.is_some());
        run_commands(&mut client, "HDEL {a}debit note").await;
        run_one_pass(&world).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(engine.get_statistics().backup_queue_bytes, 0);
    });
}

#[test]
fn transactions_around_a_delete_in_one_batch_are_journaled_together() {
    check_rule("journal_has_two_rows_of_one_batch", create_parameters(1), |world| async move {
        let mut client = create_accounts(&world).await;
        let commands = format!(
            "{TRANSFER}; HDEL {{a}}debit note; MULTI; HINCRBY {{a}}credit sum -5; HINCRBY {{a}}third sum 5; EXEC"
        );
        let commands = Vec::from_iter(commands.split("; ").map(String::from));
        client.send_commands(&world.get_process(0), &commands).await.unwrap();
        run_commands(&mut client, "HDEL {a}third note").await;
        let expected =
            [("HGET {a}credit sum", create_text("125")), ("HGET {a}third sum", create_text("105"))];
        check_promotion(&world, &expected).await;
    });
}

/// Runs a transfer to a row with `padding_bytes` more, between two groups of `other_count` transactions
/// of another slot. The node keeps 1 MiB of their rows.
async fn check_transfer_is_whole(world: Arc<World>, padding_bytes: usize, other_count: usize) {
    let mut client = create_accounts(&world).await;
    run_commands(&mut client, &format!("HSET {{a}}credit padding {:0padding_bytes$}", 0)).await;
    run_one_pass(&world).await.unwrap();
    for group in 0..2 {
        for index in 0..other_count {
            let rows = (0..2).map(|row| format!(" {{b}}{group}:{index}:{row} {:03000}", 0));
            run_commands(&mut client, &format!("MSET{}", String::from_iter(rows))).await;
        }
        if group == 0 {
            run_commands(&mut client, TRANSFER).await;
        }
    }
    run_commands(&mut client, "HDEL {a}debit note").await;
    let mut node = check_promotion(&world, &[("HGET {a}debit sum", create_text("70"))]).await;
    let credit = node.run_command("HGET {a}credit sum").await;
    assert_eq!(credit, create_text("130"), "the promotion split a transaction");
}

fn create_small_queue_parameters() -> Parameters {
    let mut parameters = Parameters { namespace_count: 1, ..create_parameters(1) };
    parameters.node.engine.write_queue_bytes = 16 << 20;
    parameters
}

#[test]
fn promotion_keeps_a_transaction_whole_within_the_limits_of_its_rows() {
    check_scenario(create_small_queue_parameters(), |world| {
        check_transfer_is_whole(world, 7000, 5)
    });
}

/// Known issue: journal/bugs/promotion-splits-transaction.md
#[test]
#[should_panic(expected = "the promotion split a transaction")]
fn known_bug_promotion_keeps_a_transaction_with_a_large_row_whole() {
    check_scenario(create_small_queue_parameters(), |world| {
        check_transfer_is_whole(world, 9000, 5)
    });
}

/// Known issue: journal/bugs/promotion-splits-transaction.md
#[test]
#[should_panic(expected = "the promotion split a transaction")]
fn known_bug_promotion_keeps_one_of_many_transactions_whole() {
    check_scenario(create_small_queue_parameters(), |world| {
        check_transfer_is_whole(world, 7000, 200)
    });
}
