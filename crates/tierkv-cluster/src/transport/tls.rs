//! TLS 1.3 with raw public keys (RFC 7250). Both ends prove that they have the cluster's Ed25519 key.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls};

/// The PKCS #8 encoding of an Ed25519 key, up to its seed (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// By key seed. A cluster has at most two.
#[derive(Default)]
pub(crate) struct TlsConfigs(Mutex<BTreeMap<[u8; 32], (TlsConnector, TlsAcceptor)>>);

impl TlsConfigs {
    pub fn get_configs(&self, seed: Option<[u8; 32]>) -> io::Result<(TlsConnector, TlsAcceptor)> {
        let seed = seed.ok_or_else(|| io::Error::other("the key version is unknown"))?;
        let mut configs = self.0.lock();
        if let Some(pair) = configs.get(&seed) {
            return Ok(pair.clone());
        }
        let pair = create_configs(&seed).map_err(io::Error::other)?;
        Ok(configs.entry(seed).or_insert(pair).clone())
    }
}

/// The first use of the generator collects entropy, which must not stall an event loop.
pub fn seed_random_generator() {
    // After a failure here, each handshake reports its own.
    let _ = aws_lc_rs::default_provider().secure_random.fill(&mut [0]);
}

fn create_configs(seed: &[u8; 32]) -> Result<(TlsConnector, TlsAcceptor), Error> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let private_key = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, seed].concat());
    let key = aws_lc_rs::sign::any_eddsa_type(&private_key)?;
    let public_key = key.public_key().expect("an Ed25519 key has a public key").into_owned();
    let key = Arc::new(CertifiedKey::new(vec![public_key.to_vec().into()], key));
    let verifier = Arc::new(KeyVerifier {
        public_key,
        algorithms: provider.signature_verification_algorithms,
    });
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.send_tls13_tickets = 0;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

/// Accepts exactly one public key.
#[derive(Debug)]
struct KeyVerifier {
    public_key: SubjectPublicKeyInfoDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl KeyVerifier {
    fn check_key(&self, presented_key: &[u8]) -> Result<(), Error> {
        let is_expected = presented_key == &*self.public_key;
        is_expected.then_some(()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// The methods that both verifier traits have.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("a peer link needs TLS 1.3".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let Self { public_key, algorithms } = self;
            verify_tls13_signature_with_raw_key(message, public_key, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    implement_signature_checks!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    implement_signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn handshake_succeeds_only_with_the_same_seed() {
        for (server_seed, expected) in [([1; 32], true), ([2; 32], false)] {
            let connector = create_configs(&[1; 32]).unwrap().0;
            let acceptor = create_configs(&server_seed).unwrap().1;
            let (client, server) = tokio::io::duplex(1 << 16);
            let name = ServerName::try_from("peer").unwrap();
            let results = tokio::join!(connector.connect(name, client), acceptor.accept(server));
            assert_eq!([results.0.is_ok(), results.1.is_ok()], [expected; 2]);
        }
    }
}
