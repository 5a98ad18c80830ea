//! Authentication and roles.

use std::time::Duration;

use futures::future::join_all;
use tierkv_commands::{COMMANDS, CommandKind, Role};
use tierkv_format::ClusterRecord;
use tierkv_format::id::CLUSTER_RECORD_KEY;
use tierkv_format::ledger::LedgerKey;
use tierkv_server::{Port, ServerConfig, UserRole, Users};
use tokio::time::{Instant, sleep};

use crate::client::CLOSED;
use crate::harness::{Node, start_single_node};

async fn start_secured_node() -> Node {
    let mut users = Users::load(None, None, Some("admin-secret".into())).unwrap();
    users.add_user("reader", UserRole::Read, &["read-secret"]).unwrap();
    users.add_user("writer", UserRole::Write, &["write-secret"]).unwrap();
    start_single_node(ServerConfig { users, allow_flush: true, ..ServerConfig::default() }).await
}

#[tokio::test(start_paused = true)]
async fn every_command_checks_the_role() {
    let node = start_secured_node().await;
    let (mut anonymous, mut reader) = (node.connect(), node.connect());
    reader.call("AUTH reader read-secret").await;
    for command in COMMANDS.iter().filter(|command| command.role != Role::Anonymous) {
        let mut text =
            command.name.to_owned() + &" 1".repeat(usize::from(command.arity.unsigned_abs()) - 1);
        if command.is_script() {
            text += " key";
        }
        anonymous.check_pipeline(&[(&text, "-NOAUTH")]).await;
        if command.kind == CommandKind::Write || command.role > Role::Read {
            reader.check_pipeline(&[(&text, "-NOPERM")]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn role_write_can_neither_void_a_snapshot_nor_abort_a_restore() {
    let node = start_secured_node().await;
    let (mut admin, mut writer) = (node.connect(), node.connect());
    admin.call("AUTH admin-secret").await;
    writer.call("AUTH writer write-secret").await;
    let mut is_allowed = async |step: &str| {
        !writer.call(&format!("TIERKV INGEST {step}")).await.starts_with("-NOPERM")
    };
    assert!(is_allowed("OPENMIGRATION 0 1 1").await);
    admin.call("TIERKV INGEST SNAPSHOT 0 1").await;
    assert!(is_allowed("CLOSEMIGRATION 0 1 RAISEFLOOR").await);
    admin.call("TIERKV INGEST SNAPSHOT 0 2").await;
    // This key is in the first slot.
    admin.call("SET {06S} 1").await;
    assert!(!is_allowed("RAISEFLOOR 0").await && !is_allowed("OPENMIGRATION 0 2 2").await);
    assert!(is_allowed("CLOSEMIGRATION 0 1 RAISEFLOOR").await);
    let reply = admin.call("TIERKV INGEST RESTORE 0 7 2").await;
    assert!(reply.contains("open"), "{reply}");
    let ingest_id = reply.split(|each: char| !each.is_ascii_digit()).find(|each| !each.is_empty());
    assert!(!is_allowed(&format!("ABORT 0 {}", ingest_id.unwrap())).await);
}

#[tokio::test(start_paused = true)]
async fn roles_include_the_lower_ones() {
    let node = start_secured_node().await;
    let large_write = format!("SET a {}", "v".repeat(100_000));
    let steps = [
        ("HELLO 3", "-NOAUTH"),
        ("AUTH write-secret", "-WRONGPASS"),
        ("AUTH writer write-secret", "+OK"),
        (&large_write, "+OK"),
        ("FLUSHALL", "-NOPERM"),
        ("TIERKV DRAIN", "-NOPERM"),
        ("CLIENT LIST", "-NOPERM"),
        ("AUTH reader read-secret", "+OK"),
        ("AUTH default wrong", "-WRONGPASS"),
        ("TIERKV HOTKEYS", "-NOPERM"),
        ("MULTI", "+OK"),
        ("DEL a", "-NOPERM"),
        ("EXEC", "-EXECABORT"),
        ("EXISTS a", ":1"),
        ("RESET", "+RESET"),
        ("EXISTS a", "-NOAUTH"),
        ("AUTH admin-secret", "+OK"),
        ("FLUSHALL", "+OK"),
    ];
    node.connect().check_pipeline(&steps).await;

    let commands = [
        "HELLO 3 AUTH default admin-secret",
        "CONFIG GET *",
        "INFO all",
        "TIERKV STATUS",
        "CLIENT LIST",
    ];
    let replies = node.connect().run_pipeline(&commands).await;
    assert!(replies.iter().all(|reply| !reply.starts_with('-') && !reply.contains("secret")));
}

#[tokio::test(start_paused = true)]
async fn unauthenticated_connections_are_limited() {
    let node = start_secured_node().await;
    let mut guesser = node.connect();
    let guesses = ["AUTH 1", "AUTH 2", "AUTH 3", "AUTH 4", "AUTH 5", "AUTH admin-secret"];
    assert_eq!(guesser.run_pipeline(&guesses).await[5], CLOSED);

    let mut large = node.connect();
    large.send_bytes(b"*2\r\n$4\r\nAUTH\r\n$20000\r\n").await;
    assert!(large.receive().await.starts_with("-ERR Protocol error"));

    let (mut lingering, mut authenticated) = (node.connect(), node.connect());
    authenticated.call("AUTH admin-secret").await;
    for _ in 0..3 {
        assert_eq!(lingering.call("RESET").await, "+RESET");
        tokio::time::sleep(Duration::from_secs(4)).await;
    }
    assert_eq!(node.server.get_statistics().connections, 1);
    assert_eq!(authenticated.call("PING").await, "+PONG");
}

#[tokio::test]
async fn endless_blank_lines_do_not_postpone_the_authentication_deadline() {
    let users = Users::load(None, None, Some("secret".into())).unwrap();
    let authentication_timeout = Duration::from_millis(100);
    let node =
        start_single_node(ServerConfig { users, authentication_timeout, ..Default::default() })
            .await;
    let stream = tokio::io::join(tokio::io::repeat(b'\n'), tokio::io::sink());
    let connection = node.serve_stream(Port::Cluster, stream);
    assert!(tokio::time::timeout(Duration::from_secs(10), connection).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn connections_of_a_removed_user_close() {
    let node = start_secured_node().await;
    let mut clients = [node.connect(), node.connect()];
    for client in &mut clients {
        assert_eq!(client.call("AUTH reader read-secret").await, "+OK");
    }
    node.server.replace_users(Users::load(None, None, Some("admin-secret".into())).unwrap());
    clients[0].check_pipeline(&[("HELLO", "-NOAUTH This user was changed")]).await;
    tokio::time::sleep(Duration::from_secs(11)).await;
    assert_eq!(node.server.get_statistics().connections, 0);
}

/// Returns the single user `app` with the password `p`. `definition` holds its other TOML fields.
pub fn load_app_user(definition: &str) -> Users {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), format!("[users.app]\npasswords = ['p']\n{definition}")).unwrap();
    Users::load(None, Some(file.path()), None).unwrap()
}

#[tokio::test(start_paused = true)]
async fn changed_user_keeps_its_connections_while_it_may_write() {
    let users = load_app_user("role = 'read'");
    let node = start_single_node(ServerConfig { users, ..ServerConfig::default() }).await;
    let (mut client, mut idle_client) = (node.connect(), node.connect());
    for client in [&mut client, &mut idle_client] {
        assert_eq!(client.call("AUTH app p").await, "+OK");
    }
    for (definition, expected) in [
        ("role = 'write'", ":1"),
        ("role = 'write'\nread_timeout = '1s'", ":2"),
        ("role = 'admin'", ":3"),
        ("role = 'write'\nsplit_transactions = true", ":4"),
    ] {
        node.server.replace_users(load_app_user(definition));
        assert_eq!(client.call("INCR key").await, expected, "{definition}");
    }
    client.check_pipeline(&[("SLOWLOG LEN", "-NOPERM")]).await;
    node.server.replace_users(load_app_user("role = 'read'"));
    client.check_pipeline(&[("INCR key", "-NOAUTH This user was changed")]).await;
    sleep(Duration::from_secs(11)).await;
    assert_eq!(node.server.get_statistics().connections, 0);
}

#[tokio::test(start_paused = true)]
async fn errors_do_not_repeat_a_misplaced_argument() {
    let node = start_single_node(ServerConfig::default()).await;
    let prefixes = ["ONCE key INCR", "EXPIRE key 1", "SCAN 0 TYPE", "COMMAND", "CLUSTER", "TIERKV"];
    for prefix in prefixes {
        let reply = node.connect().call(&format!("{prefix} card:42")).await;
        assert!(reply.starts_with("-ERR") && !reply.contains("card:42"), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_transaction_does_not_keep_scarce_client_buffers() {
    let node =
        start_single_node(ServerConfig { client_buffer_bytes: 1 << 20, ..Default::default() })
            .await;
    let (mut client, read) = (node.connect(), format!("GET {}", "k".repeat(10_000)));
    client.call("MULTI").await;
    while node.server.get_statistics().client_buffer_bytes < 900 << 10 {
        assert_eq!(client.call(&read).await, "+QUEUED");
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(node.server.get_statistics().connections, 0);
}

#[tokio::test(start_paused = true)]
async fn wrong_passwords_are_limited_across_connections() {
    let node = start_secured_node().await;
    let start_time = tokio::time::Instant::now();
    for index in 0..1000 {
        assert_ne!(node.connect().call(&format!("AUTH wrong-{index}")).await, "+OK");
    }
    let reply = node.connect().call("AUTH admin-secret").await;
    assert!(
        reply != "+OK" || start_time.elapsed() > Duration::from_secs(10),
        "1000 wrong passwords caused no refusal and no delay"
    );
}

#[tokio::test(start_paused = true)]
async fn parallel_guesses_delay_only_short_passwords_from_their_address() {
    const LONG_PASSWORD: &str = "0123456789abcdef0123456789abcdef";
    const ATTACK_SECONDS: u64 = 20;
    let mut users = Users::load(None, None, Some("secret".into())).unwrap();
    users.add_user("long", UserRole::Read, &[LONG_PASSWORD]).unwrap();
    let node = &start_single_node(ServerConfig { users, ..ServerConfig::default() }).await;
    let end_time = Instant::now() + Duration::from_secs(ATTACK_SECONDS);
    let count_answered_guesses = async |guesser: usize| {
        let mut answered_count = 0;
        while Instant::now() < end_time {
            let mut client =
                node.connect_from(&format!("[2001:db8::{guesser}]:{}", 1000 + guesser));
            let reply = client.call(&format!("AUTH {guesser}-{answered_count}")).await;
            answered_count += u64::from(reply.starts_with("-WRONGPASS"));
            sleep(Duration::from_millis(1)).await;
        }
        answered_count
    };
    let authenticate = async {
        sleep(Duration::from_secs(1)).await;
        let (start_time, hello) = (Instant::now(), format!("HELLO 2 AUTH long {LONG_PASSWORD}"));
        assert_eq!(node.connect_from("10.0.0.2:1").call("AUTH secret").await, "+OK");
        assert!(node.connect_from("[2001:db8::1]:1").call(&hello).await.starts_with('*'));
        assert_eq!(start_time.elapsed(), Duration::ZERO);
    };
    let (counts, ()) = tokio::join!(join_all((0..100).map(count_answered_guesses)), authenticate);
    let answered_count: u64 = counts.iter().sum();
    assert!(answered_count <= 20 + 10 * (ATTACK_SECONDS + 4), "{answered_count} guesses");
    let start_time = Instant::now();
    let steps = [("AUTH secret", "+OK"), ("PING", "+PONG")];
    node.connect_from("[2001:db8::1]:1").check_pipeline(&steps).await;
    assert!(start_time.elapsed() < Duration::from_millis(200));
}

#[tokio::test(start_paused = true)]
async fn retries_of_an_outdated_password_delay_nobody() {
    let node = start_secured_node().await;
    let start_time = Instant::now();
    for _ in 0..1000 {
        node.connect().check_pipeline(&[("AUTH outdated", "-WRONGPASS")]).await;
    }
    assert_eq!(node.connect().call("AUTH admin-secret").await, "+OK");
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    node.server.replace_users(Users::load(None, None, Some("outdated".into())).unwrap());
    assert_eq!(node.connect().call("AUTH outdated").await, "+OK");
}

/// Known issue: journal/bugs/unlimited-guesses-of-passwords-and-deleted-keys.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the ledger key derives from the bucket")]
async fn known_bug_default_ledger_key_is_not_in_the_bucket() {
    let node = start_secured_node().await;
    let object = node.backend.read_object(CLUSTER_RECORD_KEY).unwrap();
    let record = ClusterRecord::from_bytes(&object.bytes).unwrap();
    assert_ne!(
        LedgerKey::from_secret(&record.secret).get_fingerprint(),
        node.engine.get_ledger_key().get_fingerprint(),
        "the ledger key derives from the bucket"
    );
}
