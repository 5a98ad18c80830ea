//! The identities, keys and streams that peer links need from the cluster layer.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use tierkv_format::FeatureSet;
use tokio::time::sleep;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::member::{Member, STATE_CHANGE_BITS};
use super::state::Membership;
use crate::transport::{Network, PeerStream};

/// The kernel repeats a lost SYN only after a second.
const CONNECT_RETRY_DELAYS: [Duration; 2] =
    [Duration::from_millis(100), Duration::from_millis(200)];

/// One incarnation of one process.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct LinkIdentity {
    #[prost(fixed64, tag = 1)]
    pub node_key: u64,
    #[prost(fixed64, tag = 2)]
    pub process_id: u64,
    /// The number of declared failures from which the process has recovered.
    #[prost(uint64, tag = 3)]
    recovery_count: u64,
}

impl LinkIdentity {
    fn from_member(member: &Member) -> Self {
        let recovery_count = member.incarnation >> STATE_CHANGE_BITS;
        Self { node_key: member.key, process_id: member.process_id, recovery_count }
    }
}

#[derive(Clone, Copy)]
pub struct LinkPeer {
    pub identity: LinkIdentity,
    pub address: SocketAddr,
    /// The latest version of the key that both processes had at their starts.
    pub key_version: u8,
    pub supported_features: FeatureSet,
}

/// From [`Cluster::get_link_support`](crate::Cluster::get_link_support).
#[derive(Clone, Copy)]
pub struct LinkSupport<'a>(pub(crate) &'a Membership);

impl LinkSupport<'_> {
    pub fn get_network(self) -> Arc<dyn Network> {
        self.0.transport.get_network().clone()
    }

    /// Returns the first result of up to three connections to `address`. The caller bounds the wait.
    pub async fn connect_stream(self, address: SocketAddr) -> io::Result<PeerStream> {
        let network = self.0.transport.get_network();
        let mut connections = vec![network.connect_stream(address)];
        for delay in CONNECT_RETRY_DELAYS {
            connections.push(Box::pin(async move {
                sleep(delay).await;
                network.connect_stream(address).await
            }));
        }
        select_all(connections).await.0
    }

    pub fn get_identity(self) -> LinkIdentity {
        LinkIdentity::from_member(&self.0.get_local_member())
    }

    /// Returns the current process of the node `node_key`, if that is live.
    pub fn find_peer(self, node_key: u64) -> Option<LinkPeer> {
        let peer = self.0.get_member(node_key).filter(|peer| peer.is_live())?;
        Some(self.create_link_peer(&peer))
    }

    /// Returns the process, unless it is unknown or that incarnation was declared failed.
    /// One that has shut down cleanly still forwards the commands of its remaining clients.
    pub fn find_process(self, identity: LinkIdentity) -> Option<LinkPeer> {
        let member = self.0.get_member(identity.node_key)?;
        let peer = self.create_link_peer(&member);
        let failure_count = peer.identity.recovery_count + u64::from(member.is_failed);
        (member.process_id == identity.process_id && identity.recovery_count >= failure_count)
            .then_some(peer)
    }

    pub fn is_current(self, identity: LinkIdentity) -> bool {
        self.find_process(identity).is_some()
    }

    /// Fails unless this node has the secret of `key_version`.
    pub fn get_tls_configs(self, key_version: u8) -> io::Result<(TlsConnector, TlsAcceptor)> {
        let transport = &self.0.transport;
        let version = i32::from(key_version).try_into().ok();
        let key = version.and_then(|version| transport.get_codec().get_key(version));
        transport
            .tls_configs
            .get_configs(key.map(|key| blake3::derive_key("tierkv peer link key pair", key)))
    }

    pub(crate) fn find_live_member(self, identity: LinkIdentity) -> Option<Arc<Member>> {
        let member = self.0.get_member(identity.node_key)?;
        (member.is_live() && self.is_current(identity)).then_some(member)
    }

    pub(crate) fn create_link_peer(self, member: &Member) -> LinkPeer {
        let local_version = self.0.get_local_member().message_version;
        LinkPeer {
            identity: LinkIdentity::from_member(member),
            address: member.peer_address,
            key_version: (member.message_version as u8).min(local_version as u8),
            supported_features: member.supported_features,
        }
    }
}
