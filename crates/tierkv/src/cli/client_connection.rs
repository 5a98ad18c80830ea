//! Opens the blocking connections of operator commands.

use std::net::{TcpStream, ToSocketAddrs};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use redis::{RedisConnectionInfo, RedisError};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tierkv_bulk::Connection;

use super::client::{convert_error, parse_host_and_port};

/// Also applies to each step of the TLS handshake and the authentication.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

fn parse_certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    Ok(CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?)
}

fn load_system_authorities() -> Arc<RootCertStore> {
    static AUTHORITIES: OnceLock<Arc<RootCertStore>> = OnceLock::new();
    let load = || {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        Arc::new(store)
    };
    AUTHORITIES.get_or_init(load).clone()
}

/// Without `authority_pem`, it trusts the system's authorities. `identity_pem` is a certificate and its key.
pub fn create_tls_config(
    authority_pem: Option<Vec<u8>>,
    identity_pem: Option<(Vec<u8>, Vec<u8>)>,
) -> Result<Arc<ClientConfig>> {
    let authorities = match authority_pem {
        None => load_system_authorities(),
        Some(pem) => {
            let mut store = RootCertStore::empty();
            for certificate in parse_certificates(&pem).context("--tls-ca")? {
                store.add(certificate).context("--tls-ca")?;
            }
            Arc::new(store)
        }
    };
    let builder = ClientConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()?
    .with_root_certificates(authorities);
    Ok(Arc::new(match identity_pem {
        None => builder.with_no_client_auth(),
        Some((certificate, key)) => builder.with_client_auth_cert(
            parse_certificates(&certificate).context("--tls-certificate")?,
            PrivateKeyDer::from_pem_slice(&key).context("--tls-key")?,
        )?,
    }))
}

fn connect_socket(host: &str, port: u16) -> std::io::Result<TcpStream> {
    let mut result = Err(std::io::Error::other("the host name has no address"));
    for address in (host, port).to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    }
    result
}

fn set_timeouts(socket: &TcpStream, timeout: Duration) -> std::io::Result<()> {
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))
}

fn complete_handshake(tls: &mut ClientConnection, socket: &mut TcpStream) -> std::io::Result<()> {
    while tls.is_handshaking() {
        match tls.complete_io(socket) {
            Err(error) if error.kind() != std::io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn authenticate_user(connection: &mut Connection, settings: &RedisConnectionInfo) -> Result<()> {
    let Some(password) = settings.password() else { return Ok(()) };
    let mut send_password = |user| redis::cmd("AUTH").arg(user).arg(password).exec(connection);
    match send_password(settings.username()) {
        // Redis before 6.0 has no users.
        Err(error) if error.detail().is_some_and(|text| text.contains("number of arguments")) => {
            send_password(None)
        }
        result => result,
    }
    .map_err(convert_error)
    .context("authentication failed")
}

/// `settings` has the credentials and the database. The connection uses RESP2.
pub fn open_connection(
    address: &str,
    tls_config: Option<Arc<ClientConfig>>,
    settings: &RedisConnectionInfo,
    reply_timeout: Duration,
) -> Result<Connection> {
    let convert_io_error = |error| convert_error(RedisError::from(error));
    let (host, port) = parse_host_and_port(address)?;
    ensure!(!matches!(&*host, "0.0.0.0" | "::"), "{host} is a wildcard address");
    let socket = connect_socket(&host, port).map_err(convert_io_error)?;
    set_timeouts(&socket, CONNECT_TIMEOUT)?;
    let mut stream = socket.try_clone()?;
    let mut connection = match tls_config {
        None => Connection::new(stream, settings.db()),
        Some(config) => {
            let mut tls = ClientConnection::new(config, ServerName::try_from(host)?)?;
            complete_handshake(&mut tls, &mut stream).map_err(convert_io_error)?;
            Connection::new(StreamOwned::new(tls, stream), settings.db())
        }
    };
    authenticate_user(&mut connection, settings)?;
    if settings.db() != 0 {
        let result = redis::cmd("SELECT").arg(settings.db()).exec(&mut connection);
        result.map_err(convert_error).context("cannot select the database")?;
    }
    set_timeouts(&socket, reply_timeout)?;
    Ok(connection)
}
