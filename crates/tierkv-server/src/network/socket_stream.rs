//! A TCP stream whose I/O goes through the thread's [`SocketDriver`].

use std::cell::{Cell, RefCell};
use std::io;
use std::net::{Shutdown, TcpStream};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tierkv_cluster::RoundTicket;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::driver::SocketDriver;
use super::socket::{ReceiveState, Socket};
use super::tcp_state::read_socket_state;
use super::tls_records::RecordTracker;
use crate::connection::{SocketState, Transport};

const MAX_SEND_BYTES: usize = 256 * 1024;
/// The first byte of every TLS record that holds replies.
const APPLICATION_DATA_TYPE: u8 = 23;

pub(super) struct SocketStream {
    driver: Rc<RefCell<SocketDriver>>,
    index: usize,
    /// Present if the stream carries TLS.
    pub records: Option<RecordTracker>,
    /// The first byte of the next TLS record has been sent as a probe.
    has_sent_record_type: Cell<bool>,
}

impl SocketStream {
    pub fn new(driver: Rc<RefCell<SocketDriver>>, stream: TcpStream) -> io::Result<Self> {
        let index = driver.borrow_mut().add_socket(stream)?;
        Ok(Self { driver, index, records: None, has_sent_record_type: Cell::new(false) })
    }

    /// Takes all of `buffer` for sending, without a copy, unless it returns false.
    #[inline]
    pub fn try_send_buffer(&self, buffer: &mut Vec<u8>) -> bool {
        let mut driver = self.driver.borrow_mut();
        let socket = &driver.sockets[self.index];
        let is_sent =
            buffer.len() <= MAX_SEND_BYTES && !socket.is_sending() && socket.check_error().is_ok();
        if is_sent {
            driver.send_buffer(self.index, std::mem::take(buffer));
        }
        is_sent
    }
}

impl Drop for SocketStream {
    fn drop(&mut self) {
        self.driver.borrow_mut().close_socket(self.index);
    }
}

/// A [`SocketStream`], or a layer over one.
pub(super) trait SocketLayer: AsyncRead + AsyncWrite + Unpin {
    /// The socket sends the bytes of the stream unchanged.
    const IS_PLAIN: bool;

    fn get_socket(&self) -> &SocketStream;

    /// Returns whether the socket's next byte starts a TLS record.
    fn is_between_records(&self) -> bool {
        false
    }
}

impl SocketLayer for SocketStream {
    const IS_PLAIN: bool = true;

    fn get_socket(&self) -> &SocketStream {
        self
    }
}

impl SocketLayer for tokio_rustls::server::TlsStream<SocketStream> {
    const IS_PLAIN: bool = false;

    fn get_socket(&self) -> &SocketStream {
        self.get_ref().0
    }

    fn is_between_records(&self) -> bool {
        !self.get_ref().1.wants_write()
    }
}

pub(super) struct SocketTransport<S>(pub S);

impl<S: SocketLayer> Transport for SocketTransport<S> {
    type Stream = S;

    fn get_stream(&mut self) -> &mut S {
        &mut self.0
    }

    fn probe_socket(&self) -> Option<SocketState> {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        let socket = &driver.borrow().sockets[*index];
        let mut state = read_socket_state(&socket.stream)?;
        state.path.has_unacknowledged_output |= socket.is_sending();
        Some(state)
    }

    fn acknowledge_input(&self) {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        // After a failure, the kernel's own timer sends the acknowledgement.
        let _ = SockRef::from(&driver.borrow().sockets[*index].stream).set_tcp_quickack(true);
    }

    fn try_send_probe(&self) -> bool {
        let SocketStream { driver, index, has_sent_record_type, .. } = self.0.get_socket();
        let mut driver = driver.borrow_mut();
        let is_sent = self.0.is_between_records()
            && !driver.sockets[*index].is_sending()
            && !has_sent_record_type.replace(true);
        if is_sent {
            driver.start_send(*index, &[APPLICATION_DATA_TYPE]);
        }
        is_sent
    }

    fn has_partial_record(&self) -> bool {
        self.0.get_socket().records.as_ref().is_some_and(RecordTracker::has_partial_record)
    }

    #[inline]
    fn get_input_size_bytes(&self) -> usize {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        driver.borrow().sockets[*index].get_input_size_bytes()
    }

    fn get_input_ticket(&self) -> Option<RoundTicket> {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        Some(driver.borrow().sockets[*index].input_ticket)
    }

    #[inline]
    fn try_send_buffer(&self, buffer: &mut Vec<u8>) -> bool {
        S::IS_PLAIN && self.0.get_socket().try_send_buffer(buffer)
    }

    #[inline]
    fn allow_coalescing(&self, now: Instant) {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        driver.borrow_mut().allow_coalescing(*index, now);
    }

    #[inline]
    fn stop_coalescing(&self) {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        driver.borrow_mut().stop_coalescing(*index);
    }

    #[inline]
    fn get_coalescing_delay(&self) -> Duration {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        let driver = driver.borrow();
        let read_time = driver.sockets[*index].coalescing.get_read_time();
        read_time.map_or(Duration::ZERO, |_| driver.get_coalescing_interval())
    }

    fn receive_coalesced_input(&self) {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        let mut driver = driver.borrow_mut();
        if driver.sockets[*index].coalescing.get_read_time().is_some() {
            driver.receive_coalesced_input(*index);
        }
    }

    fn prepare_batch(&self, now: Instant) {
        self.0.get_socket().driver.borrow_mut().run_due_checkpoint(now);
    }

    fn record_batch(&self, needs_confirmation: bool) {
        let SocketStream { driver, index, .. } = self.0.get_socket();
        driver.borrow_mut().sockets[*index].expects_reads = needs_confirmation;
    }
}

#[inline]
fn poll_send_completion(socket: &mut Socket, context: &Context<'_>) -> Poll<io::Result<()>> {
    if socket.is_sending() {
        socket.write_waker = Some(context.waker().clone());
        return Poll::Pending;
    }
    Poll::Ready(socket.check_error())
}

impl AsyncRead for SocketStream {
    #[inline]
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { driver, index, records, .. } = self.get_mut();
        let mut driver = driver.borrow_mut();
        loop {
            let socket = &mut driver.sockets[*index];
            let unread = socket.get_unread_bytes();
            if !unread.is_empty() {
                let byte_count = unread.len().min(buffer.remaining());
                buffer.put_slice(&unread[..byte_count]);
                if let Some(records) = records {
                    records.record_input(&unread[..byte_count]);
                }
                socket.consume_input(byte_count);
                return Poll::Ready(Ok(()));
            }
            // After a failed send, the kernel still delivers the input that it had received.
            if socket.is_end_of_input {
                return Poll::Ready(socket.check_error());
            }
            // A connection takes `Pending` to mean that it has caught up with its client.
            if socket.receive_state != ReceiveState::Idle {
                if !socket.read_waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker()))
                {
                    socket.read_waker = Some(context.waker().clone());
                }
                return Poll::Pending;
            }
            driver.resume_receive(*index);
        }
    }
}

impl AsyncWrite for SocketStream {
    #[inline]
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut driver = self.driver.borrow_mut();
        ready!(poll_send_completion(&mut driver.sockets[self.index], context))?;
        let byte_count = bytes.len().min(MAX_SEND_BYTES);
        let sent_count = usize::from(byte_count > 0 && self.has_sent_record_type.take());
        if sent_count > 0 && bytes[0] != APPLICATION_DATA_TYPE {
            return Poll::Ready(Err(io::Error::other("a TLS 1.2 alert cannot follow a probe")));
        } else if byte_count > sent_count {
            driver.start_send(self.index, &bytes[sent_count..byte_count]);
        }
        Poll::Ready(Ok(byte_count))
    }

    /// Accepted bytes are sent without further calls, as with the kernel's own send buffer.
    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut driver = self.driver.borrow_mut();
        let socket = &mut driver.sockets[self.index];
        ready!(poll_send_completion(socket, context))?;
        Poll::Ready(socket.stream.shutdown(Shutdown::Write))
    }
}
