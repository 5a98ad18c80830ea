//! Runs an event loop's TLS handshakes on another thread, because one signature would stall the loop
//! for up to a millisecond.

use std::io;
use std::net::TcpStream;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Builder, Runtime};
use tokio_rustls::rustls::ServerConnection;
use tokio_rustls::server::TlsStream;
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;

use super::tls_records::RecordTracker;
use crate::security::SharedAcceptor;

pub(super) struct Handshaker {
    acceptor: SharedAcceptor,
    /// Present until the drop.
    runtime: Option<Runtime>,
}

impl Handshaker {
    pub fn start(acceptor: SharedAcceptor) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("tierkv-tls")
            .enable_io()
            .build()?;
        Ok(Self { acceptor, runtime: Some(runtime) })
    }

    /// Returns `stream`, its TLS session and the state of its input. The caller bounds the wait.
    pub async fn run_handshake(
        &self,
        stream: TcpStream,
    ) -> io::Result<(TcpStream, ServerConnection, RecordTracker)> {
        let acceptor = self.acceptor.get_acceptor();
        let task = self.runtime.as_ref().expect("the runtime is present").spawn(async move {
            let stream = tokio::net::TcpStream::from_std(stream)?;
            let mut records = RecordTracker::default();
            let stream = InspectReader::new(stream, |bytes| records.record_input(bytes));
            let (stream, session) = acceptor.accept(stream).await?.into_inner();
            Ok((stream.into_inner().into_std()?, session, records))
        });
        AbortOnDropHandle::new(task).await?
    }

    /// Continues the established `session` on `stream`, which wraps the socket of its handshake.
    pub async fn attach_session<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        session: ServerConnection,
    ) -> io::Result<TlsStream<S>> {
        self.acceptor.get_acceptor().accept_with(stream, |new_session| *new_session = session).await
    }
}

impl Drop for Handshaker {
    fn drop(&mut self) {
        // A plain drop would block, which is an error inside another runtime.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
