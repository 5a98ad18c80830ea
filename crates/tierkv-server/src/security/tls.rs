//! TLS for client connections.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::{
    NoServerSessionStorage, VerifierBuilderError, WebPkiClientVerifier,
};
use tokio_rustls::rustls::{self, RootCertStore, ServerConfig};

/// Paths of PEM files.
#[derive(Clone, Debug)]
pub struct TlsConfig {
    /// The server's certificate, followed by its intermediate certificates.
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// If set, every client must present a certificate that one of these authorities signed.
    pub client_ca_file: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {path}: {source}")]
    Read { path: PathBuf, source: std::io::Error },
    #[error("{path} does not hold a PEM {expected}")]
    Format { path: PathBuf, expected: &'static str },
    #[error("invalid TLS certificate or key: {0}")]
    Certificate(#[from] rustls::Error),
    #[error("invalid client certificate authority: {0}")]
    ClientAuthority(#[from] VerifierBuilderError),
}

/// The certificates that new connections get. Clones share them.
#[derive(Clone)]
pub struct SharedAcceptor(Arc<Mutex<TlsAcceptor>>);

impl SharedAcceptor {
    pub(crate) fn new(acceptor: TlsAcceptor) -> Self {
        Self(Arc::new(Mutex::new(acceptor)))
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.0.lock().clone()
    }

    pub fn set_acceptor(&self, acceptor: TlsAcceptor) {
        *self.0.lock() = acceptor;
    }
}

impl TlsConfig {
    /// Reads the files, and checks that the key matches the certificate.
    pub fn create_acceptor(&self) -> Result<TlsAcceptor, TlsError> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let builder = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?;
        let builder = match &self.client_ca_file {
            None => builder.with_no_client_auth(),
            Some(path) => {
                let mut roots = RootCertStore::empty();
                for certificate in read_certificates(path)? {
                    roots.add(certificate)?;
                }
                let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider);
                builder.with_client_cert_verifier(verifier.build()?)
            }
        };
        let key = PrivateKeyDer::from_pem_file(&self.key_file)
            .map_err(|error| convert_pem_error(error, &self.key_file, "private key"))?;
        let mut config =
            builder.with_single_cert(read_certificates(&self.certificate_file)?, key)?;
        // A resumed session skips the verifier, so it would outlast the expiry of the client's certificate.
        if self.client_ca_file.is_some() {
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
        }
        Ok(TlsAcceptor::from(Arc::new(config)))
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) })
        .map_err(|error| convert_pem_error(error, path, "certificate"))
}

/// Drops the details of a syntax error, because they can quote key material.
fn convert_pem_error(error: pem::Error, path: &Path, expected: &'static str) -> TlsError {
    match error {
        pem::Error::Io(source) => TlsError::Read { path: path.into(), source },
        _ => TlsError::Format { path: path.into(), expected },
    }
}
