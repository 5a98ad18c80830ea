//! Real sockets on loopback: both I/O backends, TLS and HTTP.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tierkv_server::{
    IoBackend, Listeners, NetworkConfig, RunningNetwork, ServerConfig, TlsConfig, Users,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tokio_rustls::rustls::{ClientConfig, HandshakeKind, RootCertStore};

use crate::client::{CLOSED, Client, encode_commands};
use crate::harness::{Node, start_single_node, wait_until};

pub const IO_BACKENDS: [IoBackend; 2] = [IoBackend::Epoll, IoBackend::IoUring];

pub struct ListeningNode {
    pub node: Node,
    pub client_address: SocketAddr,
    pub proxy_address: SocketAddr,
    http_address: SocketAddr,
    _network: RunningNetwork,
}

pub async fn start_listening_node(network_config: NetworkConfig) -> ListeningNode {
    start_configured_node(network_config, ServerConfig::default()).await
}

pub async fn start_configured_node(
    network_config: NetworkConfig,
    server_config: ServerConfig,
) -> ListeningNode {
    // These tests run in real time, possibly on a loaded machine.
    let write_timeout = std::time::Duration::from_secs(60);
    let node =
        start_single_node(ServerConfig { write_timeout: write_timeout.into(), ..server_config })
            .await;
    let loops = tierkv_runtime::EventLoops::start(network_config.thread_count).unwrap();
    let listeners = Listeners::bind(network_config, &Users::default()).unwrap();
    let (client_address, http_address) =
        (listeners.get_client_address(), listeners.get_http_address());
    let proxy_address = listeners.get_proxy_address();
    let network = listeners.start(node.server.clone(), loops).await.unwrap();
    ListeningNode { node, client_address, proxy_address, http_address, _network: network }
}

/// Sends more than the socket buffers hold in each direction, before it reads.
async fn check_bulk_transfer(client: &mut Client, key: usize) {
    let value: String = (0..100_000).map(|index| format!("{index:09},")).collect();
    client.call(&format!("SET {key} {value}")).await;
    let mut commands = vec![format!("GET {key}"); 20];
    commands.extend((0..20_000).map(|index| format!("ECHO {index:0500}")));
    let replies = client.run_pipeline(&commands).await;
    assert!(replies[..20].iter().all(|reply| reply[1..] == value));
    assert!(
        replies[20..]
            .iter()
            .zip(&commands[20..])
            .all(|(reply, command)| reply[1..] == command[5..])
    );
}

#[tokio::test]
async fn both_backends_serve_concurrent_connections() {
    for io_backend in IO_BACKENDS {
        let listening = start_listening_node(NetworkConfig {
            io_backend,
            thread_count: 2,
            ..NetworkConfig::default()
        })
        .await;
        let connect =
            async || Client::new(TcpStream::connect(listening.client_address).await.unwrap());
        futures::future::join_all(
            (0..3).map(async |key| check_bulk_transfer(&mut connect().await, key).await),
        )
        .await;

        let mut half_closed = connect().await;
        half_closed.send(&["SET a 1", "GET a"]).await;
        half_closed.0.shutdown().await.unwrap();
        assert_eq!(half_closed.receive_replies(3).await, ["+OK", "$1", CLOSED]);

        // A client that vanishes with unread replies leaves nothing behind.
        connect().await.send(&["GET 0"; 100]).await;
        assert_eq!(connect().await.call("PING").await, "+PONG");
        wait_until(|| listening.node.server.get_statistics().client_buffer_bytes == 0).await;
    }
}

#[test]
fn exposure_beyond_loopback_needs_authentication() {
    let config =
        NetworkConfig { listen: "192.0.2.1:7000".parse().unwrap(), ..NetworkConfig::default() };
    let (no_users, users) = (Users::default(), Users::load(None, None, Some("x".into())).unwrap());
    let exposed_proxy = NetworkConfig { proxy_listen: config.listen, ..NetworkConfig::default() };
    assert!(exposed_proxy.check_exposure(&Users::default()).is_err());
    let with_tls = |client_ca_file| NetworkConfig {
        tls: Some(TlsConfig { certificate_file: "a".into(), key_file: "b".into(), client_ca_file }),
        ..config.clone()
    };
    assert!(
        config
            .check_exposure(&no_users)
            .unwrap_err()
            .to_string()
            .contains("--allow-unauthenticated")
    );
    assert!(with_tls(None).check_exposure(&no_users).is_err());
    assert!(with_tls(Some("c".into())).check_exposure(&no_users).is_ok());
    assert!(config.check_exposure(&users).is_ok());
    assert!(
        NetworkConfig { allow_unauthenticated: true, ..config }.check_exposure(&no_users).is_ok()
    );
}

pub type Authority = CertifiedIssuer<'static, KeyPair>;

pub fn create_authority() -> Authority {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

fn issue_certificate(authority: &Authority) -> (rcgen::Certificate, KeyPair) {
    let (key, parameters) =
        (KeyPair::generate().unwrap(), CertificateParams::new(["localhost".into()]));
    (parameters.unwrap().signed_by(&key, authority).unwrap(), key)
}

pub fn write_tls_files(directory: &Path, authority: &Authority) -> TlsConfig {
    let (certificate, key) = issue_certificate(authority);
    let write_file = |name: &str, text: String| {
        std::fs::write(directory.join(name), text).unwrap();
        directory.join(name)
    };
    TlsConfig {
        certificate_file: write_file("server.pem", certificate.pem()),
        key_file: write_file("server.key", key.serialize_pem()),
        client_ca_file: Some(write_file("authority.pem", authority.pem())),
    }
}

async fn connect_tls(
    address: SocketAddr,
    trusted: &Authority,
    issuer: Option<&Authority>,
) -> Client {
    start_tls(TcpStream::connect(address).await.unwrap(), trusted, issuer).await
}

pub async fn start_tls(
    stream: TcpStream,
    trusted: &Authority,
    issuer: Option<&Authority>,
) -> Client {
    let connector = create_connector(trusted, issuer);
    Client::new(connector.connect("localhost".try_into().unwrap(), stream).await.unwrap())
}

fn create_connector(trusted: &Authority, issuer: Option<&Authority>) -> TlsConnector {
    let mut roots = RootCertStore::empty();
    roots.add(trusted.der().clone()).unwrap();
    let provider = Arc::new(tokio_rustls::rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.unwrap().with_root_certificates(roots);
    let config = match issuer.map(issue_certificate) {
        None => builder.with_no_client_auth(),
        Some((certificate, key)) => {
            let key = PrivateKeyDer::try_from(key.serialize_der()).unwrap();
            builder.with_client_auth_cert(vec![certificate.der().clone()], key).unwrap()
        }
    };
    TlsConnector::from(Arc::new(config))
}

#[tokio::test]
async fn tls_resumes_no_session_that_has_a_client_certificate() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let mutual = write_tls_files(directory.path(), &authority);
    let server_only = TlsConfig { client_ca_file: None, ..mutual.clone() };
    for (tls, second_kind) in [(server_only, HandshakeKind::Resumed), (mutual, HandshakeKind::Full)]
    {
        let listening =
            start_listening_node(NetworkConfig { tls: Some(tls), ..NetworkConfig::default() })
                .await;
        let connector = create_connector(&authority, Some(&authority));
        for expected in [HandshakeKind::Full, second_kind] {
            let stream = TcpStream::connect(listening.client_address).await.unwrap();
            let stream = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
            assert_eq!(stream.get_ref().1.handshake_kind(), Some(expected));
            // The tickets precede this reply.
            assert_eq!(Client::new(stream).call("PING").await, "+PONG");
        }
    }
}

#[tokio::test]
async fn tls_checks_client_certificates_only_if_configured() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let mutual = write_tls_files(directory.path(), &authority);
    let server_only = TlsConfig { client_ca_file: None, ..mutual.clone() };
    for io_backend in IO_BACKENDS {
        let start = |tls| {
            start_listening_node(NetworkConfig {
                io_backend,
                tls: Some(tls),
                ..NetworkConfig::default()
            })
        };
        let listening = start(server_only.clone()).await;
        check_bulk_transfer(&mut connect_tls(listening.client_address, &authority, None).await, 0)
            .await;
        check_bulk_transfer(&mut connect_tls(listening.proxy_address, &authority, None).await, 1)
            .await;
        let mut plain = TcpStream::connect(listening.client_address).await.unwrap();
        plain.write_all(&encode_commands(&["PING"])).await.unwrap();
        let mut reply = Vec::new();
        let _ = plain.read_to_end(&mut reply).await;
        assert!(!reply.starts_with(b"+PONG"));

        let listening = start(mutual.clone()).await;
        let address = listening.client_address;
        assert_eq!(
            connect_tls(address, &authority, Some(&authority)).await.call("PING").await,
            "+PONG"
        );
        for issuer in [None, Some(&create_authority())] {
            assert_eq!(connect_tls(address, &authority, issuer).await.receive().await, CLOSED);
        }
        wait_until(|| {
            listening.node.server.get_statistics().counters.tls_handshake_failures_total == 2
        })
        .await;
    }
}

#[test]
fn unusable_tls_files_are_refused_at_startup() {
    let directory = tempfile::tempdir().unwrap();
    let tls = write_tls_files(directory.path(), &create_authority());
    let get_error = |tls| {
        let config = NetworkConfig { tls: Some(tls), ..NetworkConfig::default() };
        Listeners::bind(config, &Users::default()).err().unwrap().to_string()
    };
    let swapped = TlsConfig { certificate_file: tls.key_file.clone(), ..tls.clone() };
    assert!(get_error(swapped).ends_with("server.key does not hold a PEM certificate"));
    std::fs::write(&tls.key_file, KeyPair::generate().unwrap().serialize_pem()).unwrap();
    assert!(get_error(tls).starts_with("invalid TLS certificate or key"));
}

#[tokio::test]
async fn probes_ignore_a_store_outage_and_report_a_drain() {
    let listening = start_listening_node(NetworkConfig::default()).await;
    let fetch = async |path: &str| {
        let mut stream = TcpStream::connect(listening.http_address).await.unwrap();
        stream
            .write_all(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes())
            .await
            .unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    };
    let mut idle_connections = Vec::new();
    for _ in 0..300 {
        idle_connections.push(TcpStream::connect(listening.http_address).await.unwrap());
    }
    listening.node.cut_off_store();
    for (path, status) in [("/healthz", 200), ("/readyz", 200), ("/metrics", 200), ("/other", 404)]
    {
        assert!(fetch(path).await.starts_with(&format!("HTTP/1.1 {status}")), "{path}");
    }
    assert!(fetch("/metrics").await.contains("\ntierkv_server_is_ready 1"));
    listening.node.server.drain().await;
    assert!(fetch("/readyz").await.starts_with("HTTP/1.1 503"));
    assert!(fetch("/healthz").await.starts_with("HTTP/1.1 200"));
}

#[test]
fn bound_port_refuses_connections_until_the_node_serves() {
    let listeners = Listeners::bind(NetworkConfig::default(), &Users::default()).unwrap();
    let error = std::net::TcpStream::connect(listeners.get_client_address()).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);
}
