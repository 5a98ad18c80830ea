//! A scripted HTTP server, and a plain HTTP client for preparing buckets.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpListener;

pub type MockResponse = Response<Full<Bytes>>;

pub struct MockServer {
    pub endpoint: String,
    pub connection_count: Arc<AtomicUsize>,
    /// This many of the first connections answer no further request.
    pub silent_count: Arc<AtomicUsize>,
    /// Later connections stay in the accept queue.
    pub max_connection_count: Arc<AtomicUsize>,
}

impl MockServer {
    /// Serves until the test's runtime stops.
    pub async fn start(
        respond: impl Fn(&Request<Incoming>) -> MockResponse + Send + Sync + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let max_connection_count = Arc::new(AtomicUsize::new(usize::MAX));
        let server = Self {
            endpoint,
            connection_count: Arc::default(),
            silent_count: Arc::default(),
            max_connection_count: max_connection_count.clone(),
        };
        let silent_count = server.silent_count.clone();
        let (respond, connection_count) = (Arc::new(respond), server.connection_count.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let index = connection_count.fetch_add(1, Ordering::Relaxed);
                let (respond, silent_count) = (respond.clone(), silent_count.clone());
                let service = hyper::service::service_fn(move |request| {
                    let is_silent = index < silent_count.load(Ordering::Relaxed);
                    let response = respond(&request);
                    async move {
                        if is_silent {
                            std::future::pending::<()>().await;
                        }
                        Ok::<_, Infallible>(response)
                    }
                });
                let builder = hyper::server::conn::http1::Builder::new();
                tokio::spawn(builder.serve_connection(TokioIo::new(stream), service));
                if index + 1 >= max_connection_count.load(Ordering::Relaxed) {
                    std::future::pending::<()>().await;
                }
            }
        });
        server
    }
}

pub fn create_response(status: u16, headers: &[(&str, &str)], body: &str) -> MockResponse {
    let builder = Response::builder().status(status);
    let builder =
        headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, *value));
    builder.body(Full::from(body.to_owned())).unwrap()
}

/// Sends an unsigned request that must succeed, and returns the reply's body.
pub async fn send_request(method: &str, url: String, body: &str) -> String {
    let request =
        Request::builder().method(method).uri(url).body(Full::<Bytes>::from(body.to_owned()));
    let client = Client::builder(TokioExecutor::new()).build_http();
    let response = client.request(request.unwrap()).await.unwrap();
    assert!(response.status().is_success(), "{response:?}");
    String::from_utf8(response.collect().await.unwrap().to_bytes().into()).unwrap()
}
