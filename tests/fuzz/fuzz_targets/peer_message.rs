//! A peer message with a valid authentication tag, sent to a running node on an in-memory network.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/tierkv-cluster/src/transport/client_message.rs"]
mod client_message;
#[allow(dead_code)]
#[path = "../../../crates/tierkv-cluster/src/transport/message.rs"]
mod message;

use std::net::SocketAddr;
use std::time::Duration;

use libfuzzer_sys::fuzz_target;
use message::{
    Body, Codec, Confirm, ConfirmEntry, MAX_BODY_BYTES, MemberRecord, Message, MessageVersion,
    OwnerRecord, Revoke, SyncRequest, Update,
};
use prost::Message as _;
use tierkv_cache::{CacheDirectory, MemoryDisk, RowCache};
use tierkv_cluster::{Cluster, ClusterConfig, ClusterContext, MemoryNetwork};
use tierkv_engine::{Engine, EngineConfig, initialize_cluster};
use tierkv_format::envelope::Envelope;
use tierkv_fuzz::{block_on, create_tree_context, write_seeds};
use tierkv_runtime::Env;
use tierkv_store::MemoryBackend;
use tokio::time::sleep;

const REGISTRATION: Envelope = Envelope { name: "registration", magic: *b"TKVN", version: 1 };

fuzz_target!(init: write_seeds("peer_message", create_seeds()), |input: &[u8]| {
    if let Ok(message) = Message::decode(input)
        && message.encoded_len() <= MAX_BODY_BYTES
    {
        block_on(send_to_node(message));
    }
});

fn create_seeds() -> impl Iterator<Item = Vec<u8>> {
    let create_member = |node_id: &str| MemberRecord {
        node_id: node_id.into(),
        zone: "a".into(),
        address: "peer:7000".into(),
        peer_address: "127.0.0.1:2".into(),
        process_id: 1,
        disk_id: 1,
        joined_ms: 1,
        generation: 1,
        incarnation: 1,
        state: 1,
        is_failed: true,
        cache_location: 1,
        has_abandoned_cache: true,
        message_version: 3,
        ..MemberRecord::default()
    };
    let members = vec![create_member("node"), create_member("peer")];
    let owners = vec![OwnerRecord { namespace: 1, sequence: 9, owner: 1, replica: Some(2) }];
    let update = Update { members: members.clone(), owners, is_relayed: true };
    let entries = vec![ConfirmEntry {
        namespace: 1,
        epoch: 2,
        clock_ms: 1,
        sequence: 1,
        term: 3,
        ..ConfirmEntry::default()
    }];
    let bodies = [
        Body::Confirm(Confirm { entries, ..Confirm::default() }),
        Body::Ping(()),
        Body::Probe(1),
        Body::Update(update.clone()),
        Body::Sync(SyncRequest { digests: vec![1; 64], members }),
        Body::SyncReply(update),
        Body::Inspect(1),
        Body::Revoke(Revoke { namespace: 1, epoch: 2, ended_term: 3 }),
        Body::Handover(1),
        Body::Purge(1),
        Body::CheckStore(()),
    ];
    let wrap_body = |body| Message { stream: 1, number: 1, body: Some(body), ..Message::default() };
    bodies.into_iter().map(move |body| wrap_body(body).encode_to_vec())
}

async fn send_to_node(message: Message) {
    let [address, sender_address] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let (env, network) = (Env::for_test(1), MemoryNetwork::new(1));
    let backend = MemoryBackend::new(1);
    let store = backend.create_store(&env);
    let record =
        initialize_cluster(&env, &store, 2, tierkv_format::FeatureSet::STABLE).await.unwrap();
    let codec = Codec::new(&record);
    let sender = MemberRecord {
        node_id: "peer".into(),
        peer_address: sender_address.to_string(),
        process_id: 1,
        message_version: 3,
        ..MemberRecord::default()
    };
    backend.write_object("nodes/peer", REGISTRATION.encode(&sender));
    let (tree_context, row_cache) =
        (create_tree_context(&env, store), RowCache::new(&env, 1 << 16));
    let context = ClusterContext {
        engine: Engine::new(tree_context, row_cache, record, EngineConfig::default()),
        network: network.create_endpoint(address),
        directory: CacheDirectory::open(&env, MemoryDisk::new(1)).await.unwrap(),
    };
    let config = ClusterConfig::new("node".to_owned(), "node:7000".to_owned(), address);
    let cluster = Cluster::start(context, config).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let recipient: MemberRecord =
        REGISTRATION.decode(&backend.read_object("nodes/node").unwrap().bytes).unwrap();
    let message = Message {
        sender: xxhash_rust::xxh3::xxh3_64(b"peer"),
        sender_process: sender.process_id,
        recipient_process: recipient.process_id,
        ..message
    };
    let datagram = codec.encode(MessageVersion::PeerSecret, &message).unwrap();
    network.create_endpoint(sender_address).get_peer_socket().send(address, &datagram);
    sleep(Duration::from_secs(2)).await;
    cluster.get_status();
    let statistics = cluster.get_statistics();
    assert!(statistics.messages_received_total > 0 && statistics.messages_foreign_total == 0);
    cluster.shut_down().await;
}
