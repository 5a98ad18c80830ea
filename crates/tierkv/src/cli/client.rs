//! Connections from operator commands to running nodes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use redis::RedisConnectionInfo;
use tierkv_bulk::Connection;

use super::client_connection::{create_tls_config, open_connection};
use super::cluster_check::ClusterCheck;
use super::settings::read_password_variable;

pub const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct ClientOptions {
    /// User to authenticate as
    #[arg(long)]
    user: Option<String>,
    /// File that holds the password [default: the variable TIERKV_PASSWORD]
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Connect with TLS, and trust the system's certificate authorities
    #[arg(long)]
    tls: bool,
    /// Connect with TLS, and trust this PEM certificate authority
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// PEM client certificate
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// PEM private key of the client certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    #[arg(skip)]
    pub cluster_check: ClusterCheck,
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The library repeats its cause, and reports a timeout as `EAGAIN`.
/// An I/O error stays one, because long jobs retry those.
pub fn convert_error(error: redis::RedisError) -> anyhow::Error {
    let message =
        if error.is_timeout() { "it did not answer in time".into() } else { error.to_string() };
    if error.is_io_error() { std::io::Error::other(message).into() } else { anyhow!(message) }
}

pub fn parse_host_and_port(address: &str) -> Result<(String, u16)> {
    let (host, port) = address.rsplit_once(':').context("expected HOST:PORT")?;
    Ok((host.trim_matches(['[', ']']).to_owned(), port.parse().context("expected HOST:PORT")?))
}

impl ClientOptions {
    fn connect_with_credentials(
        &self,
        address: &str,
        reply_timeout: Duration,
    ) -> Result<Connection> {
        let password = match &self.password_file {
            Some(path) => Some(String::from_utf8(read_file(path)?)?),
            None => read_password_variable()?,
        };
        let mut settings = RedisConnectionInfo::default();
        if let Some(password) = password {
            settings = settings.set_password(password.trim_end_matches(['\r', '\n']));
        }
        if let Some(user) = &self.user {
            settings = settings.set_username(user);
        }
        let mut tls_config = None;
        if self.tls || self.tls_ca.is_some() || self.tls_certificate.is_some() {
            let identity = match (&self.tls_certificate, &self.tls_key) {
                (Some(certificate), Some(key)) => Some((read_file(certificate)?, read_file(key)?)),
                _ => None,
            };
            let authority = self.tls_ca.as_deref().map(read_file).transpose()?;
            tls_config = Some(create_tls_config(authority, identity)?);
        }
        open_connection(address, tls_config, &settings, reply_timeout)
    }

    fn connect_unchecked(&self, address: &str, reply_timeout: Duration) -> Result<Connection> {
        self.connect_with_credentials(address, reply_timeout)
            .with_context(|| format!("cannot connect to {address}"))
    }

    fn check_connection(&self, mut connection: Connection, address: &str) -> Result<Connection> {
        let info = (redis::cmd("INFO").arg("server").query(&mut connection).map_err(convert_error))
            .with_context(|| format!("cannot connect to {address}"))?;
        self.cluster_check.check_node(&info, address)?;
        Ok(connection)
    }

    /// Fails unless the node at `address` passes [`ClusterCheck`].
    pub fn connect(&self, address: &str, reply_timeout: Duration) -> Result<Connection> {
        self.check_connection(self.connect_unchecked(address, reply_timeout)?, address)
    }

    /// Connects for a tool that keeps the order of its own writes after a redirect.
    pub fn connect_for_writes(&self, address: &str, reply_timeout: Duration) -> Result<Connection> {
        let mut connection = self.connect_unchecked(address, reply_timeout)?;
        match redis::cmd("CLIENT").arg("ROUTING").arg("DIRECT").exec(&mut connection) {
            // Release 0.2.0 replies with an error, and accepts writes without the declaration.
            Err(error) if error.code().is_none() => {
                Err(convert_error(error).context(format!("cannot connect to {address}")))
            }
            _ => self.check_connection(connection, address),
        }
    }

    /// Returns the most used keys of the node, each with its share of the sampled commands.
    pub fn fetch_hot_keys(&self, address: &str) -> Result<Vec<(Vec<u8>, f64)>> {
        let mut connection = self.connect(address, STATUS_TIMEOUT)?;
        let (sample_count, keys): (f64, Vec<(Vec<u8>, f64)>) =
            redis::cmd("TIERKV").arg("HOTKEYS").query(&mut connection).map_err(convert_error)?;
        Ok(keys.into_iter().map(|(key, count)| (key, count / sample_count)).collect())
    }

    /// Returns the node's reply to `TIERKV STATUS`.
    pub fn fetch_status(&self, address: &str) -> Result<serde_json::Value> {
        let mut connection = self.connect(address, STATUS_TIMEOUT)?;
        let reply: String =
            (redis::cmd("TIERKV").arg("STATUS").query(&mut connection).map_err(convert_error))
                .with_context(|| format!("{address} did not report its status"))?;
        Ok(serde_json::from_str(&reply)?)
    }
}
