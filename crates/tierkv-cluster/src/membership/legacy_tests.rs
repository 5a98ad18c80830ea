//! One node beside a scripted peer that sends the messages of release 0.1.0.

use std::future::poll_fn;
use std::net::SocketAddr;

use tierkv_cache::{CacheDirectory, DiskCache, MemoryDisk, MetadataCache, RowCache};
use tierkv_engine::{Engine, EngineConfig, initialize_cluster};
use tierkv_format::FeatureSet;
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::{Fault, FaultRule, MemoryBackend};
use tierkv_tree::{TreeConfig, TreeContext};
use tokio::time::{Instant, timeout_at};

use super::*;
use crate::membership::{Member, NodeState, Registration};
use crate::transport::{
    Codec, Confirm, ConfirmEntry, MAX_DATAGRAM_BYTES, Message, Predecessor, RegistrationDetails,
    Update, Verdict,
};
use crate::{Cluster, ClusterConfig, ClusterContext, MemoryNetwork, Socket};

const NODE_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 8001);

struct LegacyPeer {
    member: Member,
    socket: Arc<dyn Socket>,
    codec: Codec,
    backend: MemoryBackend,
    cluster: Cluster,
}

impl LegacyPeer {
    /// Registers the peer as `node0`, and starts `node1`, which cannot read manifests.
    async fn start(features: FeatureSet) -> Self {
        Self::start_with_setup(features, async |_, _, _| {}).await
    }

    /// `prepare_node` gets the bucket, the directory of `node1`, and the cluster ID.
    async fn start_with_setup(
        features: FeatureSet,
        prepare_node: impl AsyncFnOnce(&MemoryBackend, &CacheDirectory, u64),
    ) -> Self {
        let (env, backend, network) =
            (Env::for_test(1), MemoryBackend::new(1), MemoryNetwork::new(1));
        let store = backend.create_store(&env);
        let record = initialize_cluster(&env, &store, 1, features).await.unwrap();
        let member = Member {
            message_version: MessageVersion::Legacy,
            supported_features: FeatureSet::EMPTY,
            ..Member::for_test(0, "")
        };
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

    /// Sends `body`, and returns the messages of the next second.
    async fn exchange_messages(&self, body: Body) -> Vec<Body> {
        let message = Message { sender: self.member.key, body: Some(body), ..Message::default() };
        self.socket
            .send(NODE_ADDRESS, &self.codec.encode(MessageVersion::Legacy, &message).unwrap());
        let (mut buffer, mut bodies) = ([0; MAX_DATAGRAM_BYTES], Vec::new());
        let deadline = Instant::now() + Duration::from_secs(1);
        while let Ok((length, _)) =
            timeout_at(deadline, poll_fn(|context| self.socket.poll_receive(context, &mut buffer)))
                .await
        {
            let (version, message) = self.codec.decode(&buffer[..length]).unwrap();
            assert_eq!(version, MessageVersion::Legacy);
            bodies.extend(message.body);
        }
        bodies
    }

    /// Gossips the node's registration, and a member that is registered in another store.
    async fn send_view(&self) -> Vec<Body> {
        let bytes = self.backend.read_object("nodes/node1").unwrap().bytes;
        let registration = Registration::from_bytes("node1", &bytes).unwrap();
        let members = vec![
            registration.get_member().unwrap().to_record(),
            Member::for_test(2, "").to_record(),
        ];
        self.exchange_messages(Body::Update(Update { members, owners: Vec::new() })).await
    }

    async fn request_verdict(&self) -> Option<u8> {
        let entries = vec![ConfirmEntry { epoch: 100, ..ConfirmEntry::default() }];
        let replies =
            self.exchange_messages(Body::Confirm(Confirm { entries, ..Confirm::default() })).await;
        replies.into_iter().find_map(|body| match body {
            Body::Verdicts(verdicts) => Some(verdicts[0]),
            _ => None,
        })
    }
}

#[tokio::test(start_paused = true)]
async fn node_neither_introduces_itself_nor_votes_until_a_legacy_peer_knows_its_process() {
    let peer = LegacyPeer::start(FeatureSet::EMPTY).await;
    let sent = peer.exchange_messages(Body::Sync(SyncRequest::default())).await;
    assert!(!sent.is_empty() && sent.iter().all(Body::has_no_effect));
    assert_eq!(peer.request_verdict().await, None);

    assert!(!peer.send_view().await.iter().all(Body::has_no_effect));
    assert!(peer.request_verdict().await.is_some());
    assert_eq!(peer.cluster.get_topology().nodes.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn node_of_an_upgraded_cluster_refuses_legacy_messages() {
    let peer = LegacyPeer::start(FeatureSet::STABLE).await;
    peer.send_view().await;
    assert_eq!(peer.request_verdict().await, None);
    assert_eq!(peer.cluster.get_statistics().messages_rejected_total, 2);
}

#[tokio::test(start_paused = true)]
async fn flush_is_refused_beside_a_legacy_peer() {
    let peer = LegacyPeer::start(FeatureSet::EMPTY).await;
    peer.send_view().await;
    let support = peer.cluster.get_client_support();
    let result = support.clear_namespaces(Duration::ZERO, Instant::now(), async || true).await;
    assert!(matches!(result, Err(crate::FlushError::MixedReleases)), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn status_names_a_predecessor_that_blocks_the_failover_of_a_legacy_peer() {
    let peer = LegacyPeer::start(FeatureSet::EMPTY).await;
    let is_reported = async || {
        peer.send_view().await;
        peer.send_view().await;
        peer.cluster.get_status().has_blocking_predecessor
    };
    assert!(!is_reported().await);
    let bytes = peer.backend.read_object("nodes/node1").unwrap().bytes;
    let Ok(Registration::Intact(member, mut details)) = Registration::from_bytes("node1", &bytes)
    else {
        panic!("the registration of node1 is not intact");
    };
    details.predecessors.push(Predecessor { process_id: 1, ..Predecessor::default() });
    peer.backend.write_object("nodes/node1", Registration::Intact(member, details).to_bytes());
    assert!(is_reported().await);
    let env = Env::for_test(2);
    crate::forget_former_processes(&env, &peer.backend.create_store(&env), "node1").await.unwrap();
    assert!(!is_reported().await);
}

/// Such an owner counts the vote of any process with its witness's node ID.
#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn restarted_witness_of_a_legacy_owner_must_read_the_head() {
    for (bug, expected) in
        [(None, Verdict::Abstained), (Some("no_head_read_after_restart"), Verdict::Confirmed)]
    {
        tierkv_runtime::instrument::plant_bug(bug);
        let peer = LegacyPeer::start(FeatureSet::EMPTY).await;
        peer.send_view().await;
        assert_eq!(peer.request_verdict().await, Some(expected as u8));
    }
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_legacy_process_has_a_former_cache_only_with_another_disk() {
    for disk in ["unchanged", "rebooted", "forgotten", "replaced"] {
        let peer = LegacyPeer::start_with_setup(
            FeatureSet::EMPTY,
            async |backend, directory, cluster_id| {
                let mut former = Member {
                    cache_location: 1,
                    state: NodeState::Stopped,
                    ..Member::for_test(1, "")
                };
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
            },
        );
        let nodes = peer.await.cluster.get_topology().nodes;
        assert_eq!(
            nodes.iter().any(|node| node.has_abandoned_cache),
            disk == "replaced",
            "disk: {disk}"
        );
    }
}

/// Known issue: journal/bugs/proof-of-exit-is-lost.md
#[test]
#[should_panic(expected = "the exit is not proven")]
fn successor_with_a_new_disk_proves_the_exit_of_an_earlier_release() {
    let former = Registration::Intact(Member::for_test(0, ""), Default::default());
    let member = Member { process_id: 2, disk_id: 2, ..Member::for_test(0, "") };
    let details = RegistrationDetails { socket_id: Some(1), ..Default::default() };
    let exited = former.create_successor(member, details, false).list_exited_predecessors();
    assert_eq!(exited, [1], "the exit is not proven");
}

/// Known issue: journal/bugs/old-owner-with-paused-witnesses.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the paused witness does not confirm")]
async fn paused_witness_confirms_an_earlier_release_in_an_outage() {
    let peer = LegacyPeer::start(FeatureSet::EMPTY).await;
    peer.backend.clear_faults();
    peer.send_view().await;
    let is_confirmed = async || {
        let entries = vec![ConfirmEntry { epoch: 100, ..ConfirmEntry::default() }];
        let round = Body::Confirm(Confirm { entries, ..Confirm::default() });
        // The first round leaves time for the reads of the head and the registration.
        peer.exchange_messages(round.clone()).await;
        sleep(Duration::from_secs(2)).await;
        peer.exchange_messages(round)
            .await
            .contains(&Body::Verdicts(vec![Verdict::Confirmed as u8]))
    };
    assert!(is_confirmed().await);
    peer.backend.set_faults([Fault::Unavailable.into()]);
    assert!(is_confirmed().await);
    tokio::time::advance(Duration::from_secs(4)).await;
    assert!(is_confirmed().await, "the paused witness does not confirm");
}
