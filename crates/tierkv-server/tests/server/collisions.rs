//! Different keys with the same 64-bit position stay different keys.

use tierkv_format::ClusterRecord;

use crate::client::{Client, encode_commands};
use crate::harness::Deployment;
use crate::interleavings::wait_for_flushes;

const PLACEHOLDER: &[u8; 8] = b"########";
const FIRST: &str = "{tag}...........########11111111";
const SECOND: &str = "{tag}...........########22222222";

/// XXH3 multiplies the last two words of a 32-byte key, each masked with a word of its secret.
/// Replacing `PLACEHOLDER` with its mask makes the product zero, whatever the last word is.
fn replace_placeholders(mut bytes: Vec<u8>, hash_seed: u64) -> Vec<u8> {
    const THIRD_SECRET_WORD: u64 = 0xdb97_9083_e96d_d4de;
    while let Some(offset) = bytes.windows(8).position(|window| window == PLACEHOLDER) {
        bytes[offset..offset + 8]
            .copy_from_slice(&THIRD_SECRET_WORD.wrapping_add(hash_seed).to_le_bytes());
    }
    bytes
}

/// Sends one pipeline, in which `@1` and `@2` are the colliding keys, and compares the replies.
async fn check_pipeline(client: &mut Client, hash_seed: u64, steps: &[(&str, &str)]) {
    let commands: Vec<_> = steps
        .iter()
        .map(|(command, _)| command.replace("@1", FIRST).replace("@2", SECOND))
        .collect();
    client.send_bytes(&replace_placeholders(encode_commands(&commands), hash_seed)).await;
    for (command, expected) in steps {
        assert_eq!(client.receive().await, *expected, "{command}");
    }
}

#[tokio::test(start_paused = true)]
async fn colliding_keys_stay_separate_in_batches_transactions_and_tables() {
    let steps = [
        ("SET @1 a", "+OK"),
        ("APPEND @2 b", ":1"),
        ("MGET @1 @2", "*[$a $b]"),
        ("MSET @1 c @2 d", "+OK"),
        ("MGET @1 @2", "*[$c $d]"),
        ("MULTI", "+OK"),
        ("APPEND @1 e", "+QUEUED"),
        ("DEL @2", "+QUEUED"),
        ("GET @1", "+QUEUED"),
        ("EXEC", "*[:2 :1 $ce]"),
        ("GET @2", "$null"),
        ("SETNX @2 f", ":1"),
        ("DEL @1", ":1"),
    ];
    // One pipeline shares a batch. Otherwise each command finds its keys in a table.
    for (pipeline_length, row_cache_bytes) in [(steps.len(), 1 << 20), (1, 1 << 20), (1, 0)] {
        let mut deployment = Deployment { row_cache_bytes, ..Deployment::default() };
        deployment.engine_config.flush_log_count = 1;
        let [node] = deployment.start_nodes().await;
        let record =
            ClusterRecord::from_bytes(&deployment.backend.read_object("cluster").unwrap().bytes)
                .unwrap();
        let get_position = |key: &str| {
            record
                .get_hasher()
                .hash_key(&replace_placeholders(key.into(), record.hash_seed))
                .position
        };
        assert_eq!(get_position(FIRST), get_position(SECOND));

        let mut client = node.connect();
        for pipeline in steps.chunks(pipeline_length) {
            check_pipeline(&mut client, record.hash_seed, pipeline).await;
            wait_for_flushes(&node).await;
        }
        check_pipeline(&mut client, record.hash_seed, &[("MGET @1 @2", "*[$null $f]")]).await;
    }
}
