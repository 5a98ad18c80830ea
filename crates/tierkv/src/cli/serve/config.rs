//! Turns the settings of `serve` into the configuration of each layer.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tierkv_cache::ReadMethod;
use tierkv_cluster::ClusterConfig;
use tierkv_node::memory::{MemoryBudget, MemoryOverrides};
use tierkv_node::node::NodeConfig;
use tierkv_server::{IoBackend, NetworkConfig, TlsConfig, Users};

use crate::cli::client::parse_host_and_port;
use crate::cli::ledger_key::read_ledger_key;
use crate::cli::options::{CommitMode, Compression, DiskIo, NetworkIo, ServeOptions};
use crate::cli::settings::read_password_variable;
use crate::cli::system::{get_core_count, read_machine_memory_bytes};
use crate::cli::values::resolve_address;

pub const PEER_PORT_OFFSET: u16 = 1000;
pub const HTTP_PORT_OFFSET: u16 = 2000;
pub const PROXY_PORT_OFFSET: u16 = 3000;
pub const SHARD_PORT_OFFSET: u16 = 4000;
/// One PUT holds a whole segment, and one GET a whole block.
const MAX_SEGMENT_BYTES: usize = 1 << 30;
const MAX_BLOCK_BYTES: usize = 4 << 20;

pub struct ServeConfig {
    pub node: NodeConfig,
    pub network: NetworkConfig,
    pub peer_listen: SocketAddr,
    pub budget: MemoryBudget,
    pub read_method: ReadMethod,
}

/// Returns the `host:port` at which clients reach this node's listener on `listen`.
fn get_client_address(cluster: &ClusterConfig, listen: SocketAddr) -> String {
    match cluster.address.rsplit_once(':') {
        Some((host, _)) if listen.ip().is_unspecified() => format!("{host}:{}", listen.port()),
        _ => listen.to_string(),
    }
}

fn parse_shard_address(address: &str) -> Result<(String, u16)> {
    let is_usable = |(host, port): &(String, u16)| {
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        *port != 0
            && match host.parse::<IpAddr>() {
                Ok(ip) => !ip.is_unspecified(),
                Err(_) => !host.is_empty() && host.bytes().all(is_name_byte),
            }
    };
    parse_host_and_port(address).ok().filter(is_usable).with_context(|| {
        format!("shard_advertise is {address:?}; expected a HOST:PORT to which clients can connect")
    })
}

impl ServeOptions {
    fn offset_listen_port(&self, offset: u16, flag: &str) -> Result<SocketAddr> {
        let port = (self.listen.port().checked_add(offset)).with_context(|| {
            format!("port {} + {offset} exceeds 65535; set {flag}", self.listen.port())
        })?;
        Ok(SocketAddr::new(self.listen.ip(), port))
    }

    fn create_network_config(&self, thread_count: usize) -> Result<NetworkConfig> {
        let tls = match (
            self.tls_certificate.clone(),
            self.tls_key.clone(),
            self.tls_client_ca.clone(),
        ) {
            (None, None, None) => None,
            (Some(certificate_file), Some(key_file), client_ca_file) => {
                Some(TlsConfig { certificate_file, key_file, client_ca_file })
            }
            _ => bail!("TLS needs both --tls-certificate and --tls-key"),
        };
        let get_default_http_address =
            || self.offset_listen_port(HTTP_PORT_OFFSET, "--http-listen");
        let get_default_proxy_address =
            || self.offset_listen_port(PROXY_PORT_OFFSET, "--proxy-listen");
        let get_shard_address = || match self.shard_listen {
            Some(address) => Ok(address),
            None => self.offset_listen_port(SHARD_PORT_OFFSET, "--shard-listen"),
        };
        Ok(NetworkConfig {
            listen: self.listen,
            proxy_listen: self.proxy_listen.map_or_else(get_default_proxy_address, Ok)?,
            shard_listen: self.shard_advertise.is_some().then(get_shard_address).transpose()?,
            http_listen: self.http_listen.map_or_else(get_default_http_address, Ok)?,
            thread_count,
            io_backend: match self.network_io {
                NetworkIo::Epoll => IoBackend::Epoll,
                NetworkIo::IoUring => IoBackend::IoUring,
            },
            tls,
            allow_unauthenticated: self.allow_unauthenticated,
        })
    }

    fn create_cluster_config(&self, peer_listen: SocketAddr) -> Result<ClusterConfig> {
        ensure!(
            self.advertise.is_some() || !self.listen.ip().is_unspecified(),
            "clients cannot be redirected to {}; set --advertise",
            self.listen
        );
        let address = self.advertise.clone().unwrap_or(self.listen.to_string());
        let mut peer_address = self.peer_advertise.unwrap_or(peer_listen);
        if peer_address.ip().is_unspecified() {
            let advertised = resolve_address(&address);
            peer_address.set_ip(
                advertised.map_err(|error| anyhow!("advertise is {address:?}: {error}"))?.ip(),
            );
            // Debian's installer maps a machine's own name to 127.0.1.1.
            let is_loopback_intended =
                address.parse::<SocketAddr>().is_ok() || address.starts_with("localhost:");
            ensure!(
                is_loopback_intended || !peer_address.ip().is_loopback(),
                "advertise is {address:?}, which resolves here to the loopback address {}; set --peer-advertise to an address that other nodes reach",
                peer_address.ip()
            );
        }
        Ok(ClusterConfig {
            zone: self.zone.clone().unwrap_or_default(),
            cache_location: self.identify_cache_location()?,
            entry_only: self.entry_only,
            presume_exit: self.presume_exit,
            outage_read_limit: self.outage_read_limit,
            heartbeat_interval: self.heartbeat_interval.into(),
            shutdown_timeout: self.shutdown_timeout.into(),
            confirmation_spacing: self.confirmation_spacing,
            requested_settings: self.cluster_settings.to_stored_settings(),
            witness_count: self.witness_count.into(),
            standby_interval: Some(self.standby_interval)
                .filter(|interval| !interval.is_zero())
                .map(Into::into),
            ..ClusterConfig::new(&self.node_id, address, peer_address)
        })
    }

    fn apply_storage_settings(&self, node: &mut NodeConfig, thread_count: usize) -> Result<()> {
        node.disk_cache_bytes = self.disk_cache as u64;
        node.store_location = self.location.store.trim_end_matches('/').to_owned();
        let NodeConfig { engine, tree, .. } = node;
        engine.default_settings =
            engine.default_settings.apply_stored(&self.cluster_settings.to_stored_settings());
        engine.backup_connector = Some(std::sync::Arc::new(self.location.clone()));
        engine.ledger_key = self.ledger_key_file.as_deref().map(read_ledger_key).transpose()?;
        // A small merge spends most of its time waiting for the store.
        engine.compaction_concurrency *= thread_count.min(8);
        engine.gc_grace = self.gc_grace.into();
        engine.orphan_scan_interval = self.orphan_scan_interval.into();
        engine.late_upload_window = self.late_upload_window;
        engine.scrub_bytes_per_second = self.scrub_rate.into();
        engine.scrub_interval = self.scrub_interval.into();
        engine.commit_interval = self.commit_interval.into();
        engine.commit_copies = self.commit_copies;
        engine.commit_mode = match self.commit_mode {
            CommitMode::Embedded => tierkv_engine::CommitMode::Embedded,
            CommitMode::Sequential => tierkv_engine::CommitMode::Sequential,
        };
        engine.memtable_bytes = self.memtable_size.unwrap_or(engine.memtable_bytes);
        tree.segment_bytes = self.segment_size.unwrap_or(tree.segment_bytes);
        tree.block_bytes = self.block_size;
        tree.compression = match self.compression {
            Compression::None => tierkv_format::Compression::None,
            Compression::Lz4 => tierkv_format::Compression::Lz4,
            Compression::Zstd => tierkv_format::Compression::Zstd,
        };
        ensure!(tree.segment_bytes <= MAX_SEGMENT_BYTES, "segment_size must be at most 1GiB");
        ensure!(tree.block_bytes <= MAX_BLOCK_BYTES, "block_size must be at most 4MiB");
        Ok(())
    }

    pub(super) fn get_memory_overrides(&self) -> MemoryOverrides {
        MemoryOverrides {
            limit_bytes: self.memory_limit,
            row_cache_bytes: self.memory_cache,
            metadata_cache_bytes: self.metadata_cache,
            write_queue_bytes: self.write_queue_limit,
            client_buffer_bytes: self.client_buffer_limit,
        }
    }

    /// Checks the settings against each other. It reads the password files, and changes nothing.
    pub fn create_config(&self, settings: Vec<(String, String)>) -> Result<ServeConfig> {
        ensure!(
            self.listen.port() != 0,
            "listen needs a fixed port, because the node ID is bound to it"
        );
        self.location.create_s3_config()?;
        let get_default_peer_address =
            || self.offset_listen_port(PEER_PORT_OFFSET, "--peer-listen");
        let peer_listen = self.peer_listen.map_or_else(get_default_peer_address, Ok)?;
        let budget =
            MemoryBudget::divide(read_machine_memory_bytes()?, self.get_memory_overrides())?;
        let thread_count =
            self.threads.unwrap_or_else(|| get_core_count().min(budget.get_max_thread_count()));
        let network = self.create_network_config(thread_count)?;
        let (password_file, users_file) =
            (self.password_file.as_deref(), self.users_file.as_deref());
        let users = Users::load(password_file, users_file, read_password_variable()?)?;
        network.check_exposure(&users)?;

        let mut node = NodeConfig::new(self.create_cluster_config(peer_listen)?, &budget);
        self.apply_storage_settings(&mut node, thread_count)?;
        node.set_read_timeout(self.read_timeout);
        node.start_timeout = self.start_timeout;
        node.server.write_timeout = self.write_timeout.into();
        node.server.shutdown_delay = self.shutdown_delay.into();
        node.server.allow_flush = self.allow_flush;
        node.server.split_transactions = self.split_transactions;
        node.server.direct_writes = self.direct_writes;
        node.server.endpoint_address = get_client_address(&node.cluster, network.proxy_listen);
        if let Some((advertise, listen)) = self.shard_advertise.as_ref().zip(network.shard_listen) {
            node.server.shard_address = parse_shard_address(advertise)?;
            ensure!(
                listen.port() != self.listen.port(),
                "shard_listen and listen, the direct port, need different ports"
            );
            node.cluster.shard_addresses =
                vec![advertise.clone(), get_client_address(&node.cluster, listen)];
        }
        node.cluster.validate()?;
        node.server.max_connections = self.max_connections.into();
        node.server.max_client_descriptors = crate::cli::system::get_max_client_descriptors();
        node.server.backfill_percent = self.backfill_percent.into();
        node.server.slowlog_threshold = self.slowlog_threshold.into();
        node.server.users = users;
        node.server.settings = settings;
        let read_method = match self.disk_io {
            DiskIo::IoUring => ReadMethod::IoUring,
            DiskIo::Aio => ReadMethod::Aio,
            DiskIo::Pread => ReadMethod::Pread,
        };
        Ok(ServeConfig { node, network, peer_listen, budget, read_method })
    }
}
