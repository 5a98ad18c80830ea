//! The start of one node beside a scripted peer, in format version 1.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{CacheDirectory, DiskCache, MemoryDisk, MetadataCache, RowCache};
use tierkv_engine::{Engine, EngineConfig, initialize_cluster};
use tierkv_format::FeatureSet;
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::{Fault, FaultRule, MemoryBackend};
use tierkv_tree::{TreeConfig, TreeContext};
use tokio::time::{Instant, timeout_at};

use crate::membership::{Member, NodeState, Registration};
use crate::transport::{
    Body, Codec, Confirm, ConfirmEntry, MAX_DATAGRAM_BYTES, Message, MessageVersion,
    RegistrationDetails, Verdict,
};
use crate::{Cluster, ClusterConfig, ClusterContext, MemoryNetwork, Socket};

const NODE_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 8001);

struct ScriptedPeer {
    member: Member,
    socket: Arc<dyn Socket>,
    codec: Codec,
    backend: MemoryBackend,
    cluster: Cluster,
}

impl ScriptedPeer {
    /// Registers the peer as `node0`, and starts `node1`, which cannot read manifests.
    /// `prepare_node` gets the bucket, the directory of `node1`, and the cluster ID.
    async fn start(prepare_node: impl AsyncFnOnce(&MemoryBackend, &CacheDirectory, u64)) -> Self {
        let (env, backend, network) =
            (Env::for_test(1), MemoryBackend::new(1), MemoryNetwork::new(1));
        let store = backend.create_store(&env);
        let record = initialize_cluster(&env, &store, 1, FeatureSet::EMPTY).await.unwrap();
        let member =
            Member { message_version: MessageVersion::SharedSecret, ..Member::for_test(0, "") };
        backend.write_object(
            "nodes/node0",
            Registration::Intact(member.clone(), Default::default()).to_bytes(),
        );
        backend.set_faults([FaultRule::new(Fault::Denied).with_key("/manifest/")]);
        let (socket, codec) =
            (network.create_endpoint(member.peer_address).get_peer_socket(), Codec::new(&record));
        let tree_context = TreeContext::new(
            env.clone(),
            store,
            MetadataCache::new(&env, 1 << 20),
            DiskCache::disabled(),
            MemoryPool::new(1 << 30),
            TreeConfig::default(),
        );
        let context = ClusterContext {
            engine: Engine::new(
                tree_context,
                RowCache::new(&env, 1 << 20),
                record,
                EngineConfig::default(),
            ),
            network: network.create_endpoint(NODE_ADDRESS),
            directory: CacheDirectory::open(&env, MemoryDisk::new(1)).await.unwrap(),
        };
        let cluster_id = context.engine.get_cluster_record().cluster_id;
        prepare_node(&backend, &context.directory, cluster_id).await;
        let config = ClusterConfig::new("node1", "node1:7000", NODE_ADDRESS);
        let cluster =
            Cluster::start(context, ClusterConfig { cache_location: 1, ..config }).await.unwrap();
        Self { member, socket, codec, backend, cluster }
    }

    /// Returns the node's verdict on an epoch of namespace 0.
    async fn request_verdict(&self) -> u8 {
        let bytes = self.backend.read_object("nodes/node1").unwrap().bytes;
        let registration = Registration::from_bytes("node1", &bytes).unwrap();
        let entries = vec![ConfirmEntry { epoch: 100, ..ConfirmEntry::default() }];
        let message = Message {
            sender: self.member.key,
            sender_process: self.member.process_id,
            recipient_process: registration.get_member().unwrap().process_id,
            body: Some(Body::Confirm(Confirm { entries, ..Confirm::default() })),
            ..Message::default()
        };
        let datagram = self.codec.encode(self.member.message_version, &message).unwrap();
        self.socket.send(NODE_ADDRESS, &datagram);
        let (mut buffer, deadline) =
            ([0; MAX_DATAGRAM_BYTES], Instant::now() + Duration::from_secs(1));
        loop {
            let receive = poll_fn(|context| self.socket.poll_receive(context, &mut buffer));
            let (length, _) = timeout_at(deadline, receive).await.unwrap();
            if let Some(Body::Votes(votes)) = self.codec.decode(&buffer[..length]).unwrap().1.body {
                return votes.verdicts[0];
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_witness_must_read_the_head() {
    let request_verdict =
        async || ScriptedPeer::start(async |_, _, _| {}).await.request_verdict().await;
    assert_eq!(request_verdict().await, Verdict::Abstained as u8);
    #[cfg(debug_assertions)]
    {
        tierkv_runtime::instrument::plant_bug(Some("no_head_read_after_restart"));
        assert_eq!(request_verdict().await, Verdict::Confirmed as u8);
    }
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_process_without_a_cache_id_has_a_former_cache_only_with_another_disk() {
    for disk in ["unchanged", "rebooted", "forgotten", "replaced"] {
        let peer = ScriptedPeer::start(async |backend, directory, cluster_id| {
            let mut former =
                Member { cache_location: 1, state: NodeState::Stopped, ..Member::for_test(1, "") };
            let state_name = format!("manifests-{cluster_id:016x}");
            match disk {
                "unchanged" => former.disk_id = directory.get_disk_id(),
                "rebooted" => directory.write_state(&state_name, &[0; 8]).await.unwrap(),
                "forgotten" => former.state = NodeState::Forgotten,
                _ => {}
            }
            backend.write_object(
                "nodes/node1",
                Registration::Intact(former, Default::default()).to_bytes(),
            );
        });
        let nodes = peer.await.cluster.get_topology().nodes;
        assert_eq!(
            nodes.iter().any(|node| node.has_abandoned_cache),
            disk == "replaced",
            "disk: {disk}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_lacks_an_enabled_feature_is_no_target() {
    for (supported_features, expected) in
        [(FeatureSet::SUPPORTED, "node0"), (FeatureSet::EMPTY, "node1")]
    {
        let peer = ScriptedPeer::start(async |backend, _, _| {
            let member = Member { supported_features, ..Member::for_test(0, "") };
            let registration = Registration::Intact(member, Default::default());
            backend.write_object("nodes/node0", registration.to_bytes());
            // The upgrade has ended before that registration was stored.
            let env = Env::for_test(2);
            let enable =
                |record: &mut tierkv_format::ClusterRecord| record.features = FeatureSet::STABLE;
            tierkv_engine::update_cluster_record(&env, &backend.create_store(&env), enable)
                .await
                .unwrap();
        });
        let target = peer.await.cluster.get_status().namespaces.remove(0).target;
        assert_eq!(target.as_deref(), Some(expected));
    }
}

/// Known issue: journal/bugs/proof-of-exit-is-lost.md
#[test]
#[should_panic(expected = "the exit is not proven")]
fn known_bug_successor_with_a_new_disk_proves_the_exit_of_an_earlier_release() {
    let former = Registration::Intact(Member::for_test(0, ""), Default::default());
    let member = Member { process_id: 2, disk_id: 2, ..Member::for_test(0, "") };
    let details = RegistrationDetails { socket_id: Some(1), ..Default::default() };
    let exited = former.create_successor(member, details, false).list_exited_predecessors();
    assert_eq!(exited, [1], "the exit is not proven");
}
