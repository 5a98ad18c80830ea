//! The HTTP endpoints: `/metrics`, `/healthz` and `/readyz`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::Server;
use crate::network::accept_connection;

const MAX_CONNECTION_COUNT: usize = 256;
const MAX_REQUEST_BYTES: usize = 16 * 1024;
/// The time for one request and its response; the connection then closes.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(crate) async fn serve_http(listener: TcpListener, server: Arc<Server>) {
    let mut connections = VecDeque::<AbortOnDropHandle<_>>::new();
    loop {
        let (stream, _) = accept_connection(&listener).await;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= MAX_CONNECTION_COUNT {
            // The oldest one closes, so that idle connections cannot fail a health check.
            connections.pop_front();
        }
        let server = server.clone();
        let service = service_fn(move |request| {
            let response = create_response(&server, request.method(), request.uri().path());
            std::future::ready(Ok::<_, Infallible>(response))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        let task = tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection));
        connections.push_back(AbortOnDropHandle::new(task));
    }
}

/// Neither probe depends on the object store: restarting a node during an outage would lose its
/// RAM cache and its queued writes, and it could not claim its namespaces again.
fn create_response(server: &Server, method: &Method, path: &str) -> Response<Full<Bytes>> {
    let (status, content_type, body) = match path {
        _ if method != Method::GET && method != Method::HEAD => {
            (StatusCode::METHOD_NOT_ALLOWED, PLAIN_TEXT, "use GET\n".into())
        }
        "/metrics" => (StatusCode::OK, PROMETHEUS_TEXT, server.render_metrics()),
        "/healthz" => (StatusCode::OK, PLAIN_TEXT, "ok\n".into()),
        "/readyz" => match server.check_readiness() {
            Ok(()) => (StatusCode::OK, PLAIN_TEXT, "ready\n".into()),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, PLAIN_TEXT, format!("{reason}\n")),
        },
        _ => (StatusCode::NOT_FOUND, PLAIN_TEXT, "use /metrics, /healthz or /readyz\n".into()),
    };
    let mut response = Response::new(Full::from(body));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
