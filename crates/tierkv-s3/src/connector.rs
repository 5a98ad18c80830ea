//! Opens connections within the [`ConnectionLimit`]. A request that waits here takes the next idle connection instead.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use hyper::Uri;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tower_service::Service;

use crate::connection_limit::{ConnectionLimit, NewConnection};

type InnerConnector = HttpsConnector<HttpConnector>;

tokio::task_local! {
    /// Absent once the request has taken an idle connection, because the pool then moves its attempt to another task.
    static CURRENT_REQUEST: TrackedRequest;
}

struct SharedLimit {
    limit: Mutex<ConnectionLimit>,
    /// Notified when `limit` may allow more connections.
    change: Notify,
}

struct TrackedRequest {
    shared: Arc<SharedLimit>,
    /// The connection that was opened for the request, until the request has a result.
    connection: Cell<Option<NewConnection>>,
}

impl Drop for TrackedRequest {
    fn drop(&mut self) {
        let Some(connection) = self.connection.get() else { return };
        let (mut limit, now) = (self.shared.limit.lock(), Instant::now());
        let was_active = limit.is_active(now);
        limit.record_abandonment(connection, now);
        if was_active && !limit.is_active(now) {
            drop(limit);
            self.shared.change.notify_waiters();
        }
    }
}

#[derive(Clone)]
pub(crate) struct Connector {
    inner: InnerConnector,
    shared: Arc<SharedLimit>,
}

impl Connector {
    pub fn new(inner: InnerConnector) -> Self {
        let limit = Mutex::new(ConnectionLimit::new(Instant::now()));
        Self { inner, shared: Arc::new(SharedLimit { limit, change: Notify::new() }) }
    }

    pub fn is_opening_slow(&self) -> bool {
        self.shared.limit.lock().is_opening_slow(Instant::now())
    }

    /// Runs `request` of a client that uses this connector, and reports its result or its cancellation to the limit.
    pub async fn track_request<T, E>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let tracked = TrackedRequest { shared: self.shared.clone(), connection: Cell::new(None) };
        let run_request = async {
            let result = request.await;
            let connection = CURRENT_REQUEST.with(|tracked| tracked.connection.take());
            if result.is_ok() {
                self.shared.limit.lock().record_reply(connection, Instant::now());
                if connection.is_some() {
                    self.shared.change.notify_waiters();
                }
            }
            result
        };
        CURRENT_REQUEST.scope(tracked, run_request).await
    }
}

impl Service<Uri> for Connector {
    type Response = <InnerConnector as Service<Uri>>::Response;
    type Error = <InnerConnector as Service<Uri>>::Error;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Self::Error>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        // A TLS handshake ends only after the store has accepted the connection.
        if uri.scheme_str() == Some("https") {
            return self.inner.call(uri);
        }
        let Self { mut inner, shared } = self.clone();
        Box::pin(async move {
            let number = loop {
                CURRENT_REQUEST.try_with(|_| ())?;
                let change = shared.change.notified();
                let attempt = shared.limit.lock().try_open(Instant::now());
                match attempt {
                    Ok(number) => break number,
                    Err(probe_time) => drop(timeout_at(probe_time, change).await),
                }
            };
            let stream = inner.call(uri).await?;
            let connection = shared.limit.lock().describe_connection(number, Instant::now());
            let _ = CURRENT_REQUEST.try_with(|tracked| tracked.connection.set(Some(connection)));
            Ok(stream)
        })
    }
}
