//! A TCP stream whose I/O goes through the thread's [`Ring`].

use std::io;
use std::net::{Shutdown, TcpStream};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::ring::{RETAINED_BUFFER_BYTES, Ring, Socket};

const MAX_SEND_BYTES: usize = 256 * 1024;

pub(super) struct RingStream {
    ring: Rc<Ring>,
    index: usize,
}

impl RingStream {
    pub fn new(ring: Rc<Ring>, stream: TcpStream) -> Self {
        let index = ring.0.borrow_mut().add_socket(stream);
        Self { ring, index }
    }
}

impl Drop for RingStream {
    fn drop(&mut self) {
        self.ring.0.borrow_mut().close_socket(self.index);
    }
}

fn check_error(socket: &Socket) -> io::Result<()> {
    socket.error_code.map_or(Ok(()), |code| Err(io::Error::from_raw_os_error(code)))
}

fn poll_send_completion(socket: &mut Socket, context: &Context<'_>) -> Poll<io::Result<()>> {
    if socket.is_sending() {
        socket.write_waker = Some(context.waker().clone());
        return Poll::Pending;
    }
    Poll::Ready(check_error(socket))
}

impl AsyncRead for RingStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.ring.0.borrow_mut();
        let socket = &mut state.sockets[self.index];
        let unread = &socket.received[socket.read_offset..];
        if !unread.is_empty() {
            let byte_count = unread.len().min(buffer.remaining());
            buffer.put_slice(&unread[..byte_count]);
            socket.read_offset += byte_count;
            if socket.read_offset == socket.received.len() {
                socket.read_offset = 0;
                socket.received.clear();
                socket.received.shrink_to(RETAINED_BUFFER_BYTES);
                socket.update_reservation();
            }
            return Poll::Ready(Ok(()));
        }
        // After a failed send, the kernel still delivers the input that it had received.
        if socket.is_end_of_input {
            return Poll::Ready(check_error(socket));
        }
        // A connection takes `Pending` to mean that it has caught up with its client.
        if let Poll::Ready(result) = socket.read_directly(buffer) {
            return Poll::Ready(result);
        }
        socket.read_waker = Some(context.waker().clone());
        state.start_receive(self.index);
        Poll::Pending
    }
}

impl AsyncWrite for RingStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.ring.0.borrow_mut();
        let socket = &mut state.sockets[self.index];
        ready!(poll_send_completion(socket, context))?;
        let byte_count = bytes.len().min(MAX_SEND_BYTES);
        if byte_count > 0 {
            socket.send_buffer.extend_from_slice(&bytes[..byte_count]);
            socket.update_reservation();
            state.start_send(self.index);
        }
        Poll::Ready(Ok(byte_count))
    }

    /// Accepted bytes are sent without further calls, as with the kernel's own send buffer.
    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.ring.0.borrow_mut();
        let socket = &mut state.sockets[self.index];
        ready!(poll_send_completion(socket, context))?;
        Poll::Ready(socket.shut_down(Shutdown::Write))
    }
}
