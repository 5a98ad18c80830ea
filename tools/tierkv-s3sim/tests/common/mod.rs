//! A minimal S3 client that sends exactly one request per call, and servers to point it at.
#![allow(dead_code)]

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant, SystemTime};

use hmac::{Hmac, KeyInit, Mac};
use serde_json::Value;
use sha2::{Digest, Sha256};
use tempfile::TempDir;
use tierkv_s3sim::{Args, Server};
use tierkv_testkit::launcher::create_minio_command;
pub use tierkv_testkit::launcher::{ACCESS_KEY, SECRET_KEY};
use tierkv_testkit::ports::PortAllocator;
use tierkv_testkit::process::Process;

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub body: Vec<u8>,
}

impl Reply {
    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name).map(|value| value.to_str().unwrap())
    }

    pub fn get_etag(&self) -> &str {
        self.get_header("etag").unwrap()
    }

    /// Returns the text of each XML element called `name`.
    pub fn get_elements(&self, name: &str) -> Vec<String> {
        let document = String::from_utf8_lossy(&self.body);
        let start_tag = format!("<{name}>");
        let texts = document.split(&start_tag).skip(1).map(|rest| rest.split('<').next().unwrap());
        texts.map(|text| quick_xml::escape::unescape(text).unwrap().into_owned()).collect()
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str) {
        assert_eq!((self.status, self.get_elements("Code")), (status, vec![code.to_owned()]));
    }
}

pub struct Client {
    pub endpoint: String,
    agent: ureq::Agent,
    is_signed: bool,
}

fn compute_hmac(key: &[u8], message: &str) -> Vec<u8> {
    let mac = Hmac::<Sha256>::new_from_slice(key).unwrap();
    mac.chain_update(message).finalize().into_bytes().to_vec()
}

impl Client {
    pub fn new(endpoint: String, is_signed: bool) -> Self {
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .max_idle_connections(0)
            .timeout_global(Some(Duration::from_secs(60)));
        Self { endpoint, agent: config.build().into(), is_signed }
    }

    pub fn get_address(&self) -> &str {
        self.endpoint.trim_start_matches("http://")
    }

    /// Returns `headers` with those of Signature Version 4. `target` must be percent-encoded.
    pub fn sign_headers(
        &self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
    ) -> Vec<(String, String)> {
        let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let time = time.replace(['-', ':'], "");
        let defaults = [("host", self.get_address()), ("x-amz-content-sha256", "UNSIGNED-PAYLOAD")];
        let all = defaults.into_iter().chain([("x-amz-date", &*time)]).chain(headers.to_vec());
        let mut all: std::collections::BTreeMap<&str, &str> = all.collect();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let mut parameters: Vec<&str> = query.split('&').collect();
        parameters.sort();
        let lines: String = all.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
        let names = all.keys().copied().collect::<Vec<_>>().join(";");
        let payload_hash = all["x-amz-content-sha256"];
        let canonical = [method, path, &parameters.join("&"), &lines, &names, payload_hash];
        let scope = format!("{}/us-east-1/s3/aws4_request", &time[..8]);
        let secret = format!("AWS4{SECRET_KEY}").into_bytes();
        let key = scope.split('/').fold(secret, |key, part| compute_hmac(&key, part));
        let digest = hex::encode(Sha256::digest(canonical.join("\n")));
        let message = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{digest}");
        let authorization = format!(
            "AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={names}, Signature={}",
            hex::encode(compute_hmac(&key, &message))
        );
        if self.is_signed {
            all.insert("authorization", &authorization);
        }
        all.into_iter().map(|(name, value)| (name.to_owned(), value.to_owned())).collect()
    }

    pub fn try_send(
        &self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Reply, ureq::Error> {
        let url = format!("{}{target}", self.endpoint);
        let mut request = ureq::http::Request::builder().method(method).uri(url);
        for (name, value) in self.sign_headers(method, target, headers) {
            request = request.header(name, value);
        }
        let response = match method {
            "PUT" | "POST" => self.agent.run(request.body(body)?)?,
            _ => self.agent.run(request.body(())?)?,
        };
        let (parts, mut body) = response.into_parts();
        let body = body.with_config().limit(1 << 30).read_to_vec()?;
        Ok(Reply { status: parts.status.as_u16(), headers: parts.headers, body })
    }

    pub fn send(&self, method: &str, target: &str, headers: &[(&str, &str)], body: &[u8]) -> Reply {
        self.try_send(method, target, headers, body).unwrap()
    }

    pub fn put(&self, key: &str, body: &[u8]) -> Reply {
        self.put_with(key, &[], body)
    }

    pub fn put_with(&self, key: &str, headers: &[(&str, &str)], body: &[u8]) -> Reply {
        self.send("PUT", &format!("/bucket/{key}"), headers, body)
    }

    pub fn get(&self, key: &str) -> Reply {
        self.get_with(key, &[])
    }

    pub fn get_with(&self, key: &str, headers: &[(&str, &str)]) -> Reply {
        self.send("GET", &format!("/bucket/{key}"), headers, b"")
    }

    pub fn list(&self, query: &str) -> Reply {
        self.send("GET", &format!("/bucket?list-type=2{query}"), &[], b"")
    }

    pub fn delete_keys(&self, keys: &[&str]) -> Reply {
        let objects = keys.iter().map(|key| format!("<Object><Key>{key}</Key></Object>"));
        let body = format!("<Delete>{}</Delete>", objects.collect::<String>());
        let digest = encode_base64(&md5::Md5::digest(&body));
        self.send("POST", "/bucket?delete=", &[("content-md5", &digest)], body.as_bytes())
    }

    pub fn start_put(&self, key: &str, declared_length: usize, body: &[u8]) -> TcpStream {
        self.start_request("PUT", key, &format!("content-length: {declared_length}"), body)
    }

    /// Sends a request on a new connection, and returns without reading.
    pub fn start_request(&self, method: &str, key: &str, header: &str, body: &[u8]) -> TcpStream {
        let target = format!("/bucket/{key}");
        let mut head = format!("{method} {target} HTTP/1.1\r\n{header}\r\n");
        for (name, value) in self.sign_headers(method, &target, &[]) {
            head += &format!("{name}: {value}\r\n");
        }
        let mut stream = TcpStream::connect(self.get_address()).unwrap();
        stream.write_all(&[head.as_bytes(), b"\r\n", body].concat()).unwrap();
        stream
    }

    pub fn set_faults(&self, rules: Value) {
        let reply = self.send("PUT", "/_sim/faults", &[], rules.to_string().as_bytes());
        assert_eq!(reply.status, 200, "{}", String::from_utf8_lossy(&reply.body));
    }

    pub fn get_statistics(&self) -> Value {
        serde_json::from_slice(&self.send("GET", "/_sim/stats", &[], b"").body).unwrap()
    }
}

pub fn encode_base64(bytes: &[u8]) -> String {
    base64::Engine::encode(&base64::engine::general_purpose::STANDARD, bytes)
}

pub fn compute_etag(bytes: &[u8]) -> String {
    format!("\"{}\"", hex::encode(md5::Md5::digest(bytes)))
}

pub fn compute_crc64(bytes: &[u8]) -> String {
    encode_base64(&crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes).to_be_bytes())
}

pub fn generate_bytes(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after 60 s");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub struct StandIn {
    pub client: Client,
    pub server: Server,
    pub directory: TempDir,
}

impl StandIn {
    pub fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap())
    }

    fn start_in(directory: TempDir) -> Self {
        let server = Server::start(&Args::for_directory(directory.path())).unwrap();
        Self { client: Client::new(server.get_endpoint(), false), server, directory }
    }

    pub fn restart(self) -> Self {
        drop(self.server);
        Self::start_in(self.directory)
    }
}

pub struct Minio {
    pub client: Client,
    _process: Process,
    _ports: PortAllocator,
    _directory: TempDir,
}

impl Minio {
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut ports = PortAllocator::new(None);
        let address = ports.allocate_address().unwrap();
        let command = create_minio_command(address, directory.path());
        let mut process =
            Process::spawn_logged(command, &directory.path().join("minio.log")).unwrap();
        process.wait_until_listening(address).unwrap();
        let client = Client::new(format!("http://{address}"), true);
        let minio = Self { client, _process: process, _ports: ports, _directory: directory };
        let create_bucket = || minio.client.try_send("PUT", "/bucket", &[], b"");
        wait_until(|| create_bucket().is_ok_and(|reply| reply.status == 200));
        minio
    }
}
