//! Signs and sends one HTTP request.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SignatureLocation,
    SigningSettings, UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use bytes::Bytes;
use hyper::header::{DATE, HeaderMap};
use hyper::{Method, Request};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tierkv_store::{BackendError, ClockSample};

use crate::config::S3Config;
use crate::connector::Connector;
use crate::credentials::{CredentialCache, find_region};
use crate::error::{SetupError, describe_error};
use crate::pool::ConnectionPool;
use crate::reply::Reply;
use crate::transfer::SlicedBody;

const QUERY_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const PATH_ESCAPES: &AsciiSet = &QUERY_ESCAPES.remove(b'/');
/// A signature with an expiry time is dated this much earlier, so that its date is in the past.
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(60);

pub(crate) struct S3Request<'a> {
    pub method: Method,
    /// The whole key, with the cluster's prefix. Empty for a request to the bucket.
    pub key: &'a str,
    pub query: &'a [(&'a str, &'a str)],
    pub headers: &'a [(&'a str, &'a str)],
    pub body: Bytes,
    /// The Unix time at which the signature expires. It is rounded down to a second.
    pub expiry_ms: Option<u64>,
}

impl<'a> S3Request<'a> {
    pub fn new(method: Method, key: &'a str) -> Self {
        Self { method, key, query: &[], headers: &[], body: Bytes::new(), expiry_ms: None }
    }
}

pub(crate) struct S3Client {
    connector: Connector,
    pool: Mutex<ConnectionPool>,
    bucket_url: String,
    pub region: String,
    credentials: CredentialCache,
    /// The `Date` header of a recent reply, and when it arrived.
    clock_sample: Mutex<Option<ClockSample>>,
}

impl S3Client {
    pub async fn new(config: &S3Config) -> Result<Self, SetupError> {
        let region = find_region(config).await?;
        let bucket_url = config.format_bucket_url(&region);
        let connector = Connector::new(create_connector(bucket_url.starts_with("https:"))?);
        let pool = Mutex::new(ConnectionPool::new(connector.clone()));
        let credentials = CredentialCache::load(&config.credentials, &region).await?;
        Ok(Self {
            connector,
            pool,
            bucket_url,
            region,
            credentials,
            clock_sample: Mutex::new(None),
        })
    }

    /// Returns the reply whatever its status. The pool resends only a request of which no byte was written.
    pub async fn send_request(&self, request: S3Request<'_>) -> Result<Reply, BackendError> {
        let byte_count = request.body.len();
        let request = self.build_request(request).map_err(|error| {
            BackendError::Denied(format!("invalid request: {}", describe_error(error.as_ref())))
        })?;
        let sent_at = Instant::now();
        let (client, generation) = self.pool.lock().start_request(byte_count, sent_at);
        let response =
            self.connector.track_request(client.request(request)).await.map_err(|error| {
                BackendError::Failed(format!("{}: {}", self.bucket_url, describe_error(&error)))
            })?;
        self.pool.lock().record_reply(generation);
        self.record_date(response.headers(), sent_at);
        Reply::receive(response).await
    }

    fn build_request(
        &self,
        request: S3Request,
    ) -> Result<Request<SlicedBody>, Box<dyn std::error::Error>> {
        let url = self.format_url(&request);
        let mut builder = Request::builder().method(&request.method).uri(&url);
        for (name, value) in request.headers {
            builder = builder.header(*name, *value);
        }
        if request.method == Method::PUT {
            // S3 requires the header for an empty body too.
            builder = builder.header("content-length", request.body.len());
        }
        let mut http_request = builder.body(SlicedBody::new(request.body))?;
        if let Some(credentials) = self.credentials.get_credentials() {
            let mut settings = SigningSettings::default();
            settings.percent_encoding_mode = PercentEncodingMode::Single;
            settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
            settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
            let mut signing_time = SystemTime::now();
            if let Some(expiry_ms) = request.expiry_ms {
                // Only a signature in the query has an expiry time.
                settings.signature_location = SignatureLocation::QueryParams;
                settings.expires_in = Some(SIGNATURE_LIFETIME);
                signing_time = UNIX_EPOCH + Duration::from_millis(expiry_ms) - SIGNATURE_LIFETIME;
            }
            let identity = credentials.into();
            let parameters = SigningParams::builder()
                .identity(&identity)
                .region(&self.region)
                .name("s3")
                .time(signing_time)
                .settings(settings)
                .build()?;
            // The signature covers the checksum header, so a SHA-256 of the body would only cost CPU.
            let headers = request.headers.iter().copied();
            let body = SignableBody::UnsignedPayload;
            let signable = SignableRequest::new(request.method.as_str(), &url, headers, body)?;
            sign(signable, &parameters.into())?
                .into_parts()
                .0
                .apply_to_request_http1x(&mut http_request);
        } else if request.expiry_ms.is_some() {
            return Err("a request with an expiry time needs credentials".into());
        }
        Ok(http_request)
    }

    fn format_url(&self, request: &S3Request) -> String {
        let mut url = self.bucket_url.clone();
        if !request.key.is_empty() {
            url.push('/');
            url.extend(utf8_percent_encode(request.key, PATH_ESCAPES));
        }
        for (index, (name, value)) in request.query.iter().enumerate() {
            url.extend([if index == 0 { "?" } else { "&" }, name, "="]);
            url.extend(utf8_percent_encode(value, QUERY_ESCAPES));
        }
        url
    }

    fn record_date(&self, headers: &HeaderMap, sent_at: Instant) {
        if let Some(header) = headers.get(DATE).and_then(|value| value.to_str().ok())
            && let Ok(date) = httpdate::parse_http_date(header)
            && let Ok(unix_time) = date.duration_since(UNIX_EPOCH)
            && let Some(sample) =
                ClockSample::from_date(unix_time.as_millis() as u64, sent_at.into())
        {
            let mut latest_sample = self.clock_sample.lock();
            // A slow reply to an earlier request is the less exact sample.
            if latest_sample.is_none_or(|latest| {
                !(sample.sent_at..sample.received_at).contains(&latest.sent_at)
            }) {
                *latest_sample = Some(sample);
            }
        }
    }

    pub fn get_clock_sample(&self) -> Option<ClockSample> {
        *self.clock_sample.lock()
    }
}

pub(crate) fn create_connector(
    is_https: bool,
) -> Result<HttpsConnector<HttpConnector>, SetupError> {
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(Duration::from_secs(3)));
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .map_err(|error| SetupError::Tls(describe_error(&error)))?;
    let builder = match is_https {
        true => {
            builder.with_native_roots().map_err(|error| SetupError::Tls(describe_error(&error)))?
        }
        false => builder.with_root_certificates(rustls::RootCertStore::empty()),
    };
    let tls = HttpsConnectorBuilder::new().with_tls_config(builder.with_no_client_auth());
    Ok(tls.https_or_http().enable_http1().wrap_connector(tcp))
}
