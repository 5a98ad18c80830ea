//! No late request and no paused tool stores erased rows after their receipt is complete (Z7).

use super::*;

const SECRET: &str = "<secret>";

fn create_erasure_parameters(window_seconds: u32) -> Parameters {
    let mut parameters = Parameters { namespace_count: 1, ..create_parameters(1) };
    parameters.node.engine.default_settings.erasure_deadline = 10 * SECOND;
    parameters.node.engine.late_upload_window = window_seconds * SECOND;
    parameters
}

fn get_receipt_command(reply: Reply) -> String {
    let Reply::Text(receipt) = reply else { panic!("ERASE returned {reply:?}") };
    format!("ERASURE key {receipt}")
}

/// Erases `key`, and runs passes until the receipt is complete.
async fn erase_with_passes(world: &Arc<World>, client: &mut Client) {
    let command = get_receipt_command(run_commands(client, "ERASE key").await);
    for _ in 0..300 {
        if run_commands(client, &command).await == create_text("complete") {
            return;
        }
        run_one_pass(world).await.unwrap();
        sleep(SECOND).await;
    }
    panic!("the receipt stays pending");
}

/// Promotes the backup, forgets its source, erases `key`, and waits until the receipt is complete.
async fn erase_after_promotion(world: &Arc<World>) -> PromotedNode {
    let mut node = check_promotion(world, &[]).await;
    let (admin, former) = (open_backup(world).await.unwrap(), MemoryBackend::new(0));
    let (location, store) =
        (&admin.cluster_record.former_stores[0], former.create_store(&world.env));
    admin
        .forget_copy(&Connector(former), location, &store, DestructionEvidence::Unversioned)
        .await
        .unwrap();
    let command = get_receipt_command(node.run_command("ERASE key").await);
    for _ in 0..300 {
        if node.run_command(&command).await == create_text("complete") {
            return node;
        }
        sleep(SECOND).await;
    }
    panic!("the receipt stays pending");
}

/// Also detects an object that the next erasure cycle deletes again.
async fn check_repeatedly(check: impl Fn()) {
    for _ in 0..450 {
        check();
        sleep(SECOND / 10).await;
    }
}

async fn start_with_journaled_secret(world: &Arc<World>, rules: Vec<FaultRule>) -> Client {
    let (mut client, _) = start_cluster(world).await;
    run_one_pass(world).await.unwrap();
    world.backup_backend.set_faults(rules);
    run_commands(&mut client, &format!("HSET key card {SECRET} other 1; HDEL key other")).await;
    client
}

#[test]
fn receipt_waits_for_late_uploads_to_the_backup() {
    check_rule("erasure_ignores_tool_uploads", create_erasure_parameters(41), |world| async move {
        let delay =
            |key| create_rule(Fault::DelayedApply(40 * SECOND), Method::Put, key).with_count(1);
        let mut client =
            start_with_journaled_secret(&world, vec![delay(JOURNAL_PREFIX), delay("/log/")]).await;
        run_one_pass(&world).await.unwrap();
        erase_with_passes(&world, &mut client).await;
        check_repeatedly(|| assert_backup_lacks(&world, SECRET)).await;
    });
}

#[test]
fn erasure_deletes_a_journal_object_that_arrives_after_the_promotion() {
    for bug in ["erasure_keeps_late_journal", "erasure_ignores_tool_uploads"] {
        check_rule(bug, create_erasure_parameters(41), |world| async move {
            let rule = create_rule(Fault::DelayedApply(40 * SECOND), Method::Put, JOURNAL_PREFIX);
            start_with_journaled_secret(&world, vec![rule.with_count(1)]).await;
            let _node = erase_after_promotion(&world).await;
            check_repeatedly(|| assert_backup_lacks(&world, SECRET)).await;
        });
    }
}

#[test]
fn paused_promotion_uploads_no_rows_that_the_promoted_cluster_has_erased() {
    check_rule("tool_ignores_lease", create_erasure_parameters(0), |world| async move {
        start_with_journaled_secret(&world, Vec::new()).await;
        let slow_client = world.backup_backend.create_client();
        slow_client.set_client_faults([create_rule(Fault::Timeout, Method::Put, "/log/")]);
        let slow =
            Admin::open(world.env.clone(), slow_client.create_store(&world.env)).await.unwrap();
        // A future that nobody polls is a paused process.
        let mut promotion = Box::pin(slow.promote_backup(Default::default(), |_, _| ()));
        timeout(3 * SECOND, &mut promotion).await.unwrap_err();
        let _node = erase_after_promotion(&world).await;
        slow_client.set_client_faults([]);
        let _ = join(promotion, check_repeatedly(|| assert_backup_lacks(&world, SECRET))).await;
    });
}

#[test]
fn paused_repair_uploads_no_table_that_an_erasure_has_deleted() {
    check_rule("tool_ignores_lease", create_erasure_parameters(0), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, &format!("SET key {SECRET}")).await;
        let has_secret = |key: &String| {
            let bytes = world.backend.read_object(key).unwrap().bytes;
            bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
        };
        let find_table = || world.backend.list_keys("/table/").into_iter().find(has_secret);
        // An erasure cycle flushes the row.
        sleep(20 * SECOND).await;
        run_one_pass(&world).await.unwrap();
        world.shut_down_node(0).await;
        run_one_pass(&world).await.unwrap();
        world.monitor.disable();
        let copy = open_backup(&world).await.unwrap();
        let key = find_table().unwrap();
        world.backend.remove_object(&key);
        let slow_client = world.backend.create_client();
        slow_client.set_client_faults([create_rule(Fault::Timeout, Method::Head, &key)]);
        let slow =
            Admin::open(world.env.clone(), slow_client.create_store(&world.env)).await.unwrap();
        let mut repair = Box::pin(SendWrapper::new(slow.repair_from_backup(&copy, &[], true)));
        timeout(3 * SECOND, &mut repair).await.unwrap_err();
        SendWrapper::new(tool.admin.repair_from_backup(&copy, &[], true)).await.unwrap();
        let (mut client, _) = start_cluster(&world).await;
        erase_with_passes(&world, &mut client).await;
        slow_client.set_client_faults([]);
        let _ = join(repair, check_repeatedly(|| assert_eq!(find_table(), None))).await;
    });
}
