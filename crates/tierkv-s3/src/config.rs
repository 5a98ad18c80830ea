//! The location of the bucket and the source of credentials.

use std::net::IpAddr;

use aws_credential_types::Credentials;
use hyper::Uri;

use crate::error::SetupError;

#[derive(Clone, Debug)]
pub enum CredentialSource {
    /// The AWS SDK's chain: variables, profile, web identity, container endpoint, instance metadata.
    DefaultChain,
    /// `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN` only. Without them,
    /// requests are unsigned.
    Environment,
    Static(Credentials),
}

#[derive(Clone, Debug)]
pub struct S3Config {
    pub(crate) bucket: String,
    /// Empty, or ends with `/`.
    pub(crate) prefix: String,
    /// `None` for Amazon S3.
    pub(crate) endpoint: Option<Uri>,
    /// By default from `AWS_REGION`, then the rest of the default chain if it is in use, then `us-east-1`.
    pub region: Option<String>,
    /// Requests SSE-KMS with this key. Without it, the bucket's default encryption applies.
    pub kms_key_id: Option<String>,
    pub credentials: CredentialSource,
}

impl S3Config {
    /// Parses `store_url` (`s3://BUCKET/PREFIX`) and `endpoint`, which defaults to
    /// `AWS_ENDPOINT_URL_S3`, then `AWS_ENDPOINT_URL`, then Amazon S3.
    ///
    /// A plain HTTP or loopback endpoint gets [`CredentialSource::Environment`], so that a role's
    /// session token never goes to a test server or over an unencrypted connection.
    pub fn new(store_url: &str, endpoint: Option<&str>) -> Result<Self, SetupError> {
        let (bucket, prefix) = parse_store_url(store_url)?;
        let read_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let endpoint = (endpoint.map(str::to_owned))
            .or_else(|| read_variable("AWS_ENDPOINT_URL_S3"))
            .or_else(|| read_variable("AWS_ENDPOINT_URL"));
        let endpoint = endpoint.as_deref().map(parse_endpoint).transpose()?;
        let credentials = match &endpoint {
            Some(uri) if uri.scheme_str() == Some("http") || is_loopback(uri) => {
                CredentialSource::Environment
            }
            _ => CredentialSource::DefaultChain,
        };
        Ok(Self { bucket, prefix, endpoint, region: None, kms_key_id: None, credentials })
    }

    pub fn with_static_credentials(self, access_key_id: &str, secret_access_key: &str) -> Self {
        let credentials = Credentials::new(access_key_id, secret_access_key, None, None, "static");
        Self { credentials: CredentialSource::Static(credentials), ..self }
    }

    /// Returns `None` for Amazon S3.
    pub fn get_endpoint(&self) -> Option<String> {
        self.endpoint.as_ref().map(|uri| uri.to_string().trim_end_matches('/').into())
    }

    /// Returns the URL of the bucket, with no trailing slash.
    pub(crate) fn format_bucket_url(&self, region: &str) -> String {
        let bucket = &self.bucket;
        let domain = if region.starts_with("cn-") { "amazonaws.com.cn" } else { "amazonaws.com" };
        match &self.endpoint {
            Some(uri) => format!("{}/{bucket}", uri.to_string().trim_end_matches('/')),
            // Amazon's wildcard certificate covers one label only.
            None if bucket.contains('.') => format!("https://s3.{region}.{domain}/{bucket}"),
            None => format!("https://{bucket}.s3.{region}.{domain}"),
        }
    }
}

fn parse_store_url(store_url: &str) -> Result<(String, String), SetupError> {
    const MAX_PREFIX_LENGTH: usize = 512;
    let fail = |reason| Err(SetupError::InvalidSetting(format!("store {store_url:?} {reason}")));
    let Some(path) = store_url.strip_prefix("s3://") else {
        return fail("must have the form s3://BUCKET/PREFIX");
    };
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    if !bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
        || bucket.len() > 63
        || !bucket.bytes().all(is_name_byte)
    {
        return fail("needs a bucket name of at most 63 letters, digits, dots and hyphens");
    }
    if bucket.ends_with("--x-s3") {
        return fail("is a directory bucket, which is not supported; use a general purpose bucket");
    }
    let prefix = prefix.trim_end_matches('/');
    if prefix.is_empty() {
        return Ok((bucket.to_owned(), String::new()));
    }
    if prefix.len() > MAX_PREFIX_LENGTH
        || prefix.contains(char::is_control)
        || prefix.split('/').any(|component| matches!(component.trim(), "" | "." | ".."))
        || prefix.trim_start() != prefix
    {
        return fail(
            "needs a prefix of at most 512 bytes with no control character, leading space, or empty, '.' or '..' component",
        );
    }
    Ok((bucket.to_owned(), format!("{prefix}/")))
}

fn parse_endpoint(endpoint: &str) -> Result<Uri, SetupError> {
    let is_valid = |uri: &Uri| {
        matches!(uri.scheme_str(), Some("http" | "https"))
            && uri.query().is_none()
            && uri.authority().is_some_and(|authority| !authority.as_str().contains('@'))
    };
    // The message omits the value, which may hold a password.
    let message =
        "the endpoint must have the form http[s]://HOST[:PORT], with no user name or query";
    endpoint.parse().ok().filter(is_valid).ok_or_else(|| SetupError::InvalidSetting(message.into()))
}

fn is_loopback(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_url_depends_on_endpoint_name_and_region() {
        let format_url = |store_url, region| {
            let config = S3Config::new(store_url, Some("http://127.0.0.1:1")).unwrap();
            S3Config { endpoint: None, ..config }.format_bucket_url(region)
        };
        assert_eq!(format_url("s3://b/p", "eu-west-1"), "https://b.s3.eu-west-1.amazonaws.com");
        assert_eq!(
            format_url("s3://a.b", "cn-north-1"),
            "https://s3.cn-north-1.amazonaws.com.cn/a.b"
        );
        let config = S3Config::new("s3://b/p/q/", Some("http://127.0.0.1:1/")).unwrap();
        assert_eq!(config.format_bucket_url("any"), "http://127.0.0.1:1/b");
        assert_eq!(config.prefix, "p/q/");
    }

    #[test]
    fn only_remote_https_endpoints_use_the_default_chain() {
        for (endpoint, is_chain_expected) in [
            ("http://store.invalid", false),
            ("https://localhost:1", false),
            ("https://[::1]:1", false),
            ("https://store.invalid", true),
        ] {
            let source = S3Config::new("s3://b", Some(endpoint)).unwrap().credentials;
            assert_eq!(matches!(source, CredentialSource::DefaultChain), is_chain_expected);
        }
    }

    #[test]
    fn invalid_settings_are_refused() {
        for store_url in
            ["b/p", "s3://", "s3://b?x/p", "s3://b/../c", "s3://b//p", "s3://b/\n", "s3://b--x-s3"]
        {
            assert!(parse_store_url(store_url).is_err(), "{store_url:?}");
        }
        for endpoint in ["localhost:9000", "ftp://host", "http://user:secret@host", "http://host?a"]
        {
            assert!(!parse_endpoint(endpoint).unwrap_err().to_string().contains("secret"));
        }
    }
}
