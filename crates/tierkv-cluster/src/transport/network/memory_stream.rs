//! The byte streams of a [`MemoryNetwork`]. A blocked link delays their bytes, as it does with TCP.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep};

use super::MemoryNetwork;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

/// The delivery time and the bytes of one write.
type Segment = (Instant, Vec<u8>);

pub(super) struct MemoryStream {
    network: MemoryNetwork,
    local_node: SocketAddr,
    remote_node: SocketAddr,
    sender: mpsc::UnboundedSender<Segment>,
    receiver: mpsc::UnboundedReceiver<Segment>,
    /// Without bytes, it is the end of the stream.
    next_segment: Option<Segment>,
    timer: Pin<Box<Sleep>>,
}

impl MemoryStream {
    pub fn create_pair(network: &MemoryNetwork, [left, right]: [SocketAddr; 2]) -> [Self; 2] {
        let (to_left, to_right) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let ends = [(left, right, to_right.0, to_left.1), (right, left, to_left.0, to_right.1)];
        ends.map(|(local_node, remote_node, sender, receiver)| Self {
            network: network.clone(),
            local_node,
            remote_node,
            sender,
            receiver,
            next_segment: None,
            timer: Box::pin(sleep(Duration::ZERO)),
        })
    }
}

impl AsyncRead for MemoryStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { network, local_node, remote_node, receiver, next_segment, timer, .. } =
            self.get_mut();
        let now = Instant::now();
        let (delivery_time, bytes) = match next_segment {
            Some(segment) => segment,
            None => {
                next_segment.insert(ready!(receiver.poll_recv(context)).unwrap_or((now, vec![])))
            }
        };
        if *delivery_time <= now && network.is_link_blocked(*remote_node, *local_node) {
            *delivery_time = now + RETRANSMISSION_INTERVAL;
        }
        if *delivery_time > now {
            timer.as_mut().reset(*delivery_time);
            ready!(timer.as_mut().poll(context));
        }
        buffer.put_slice(bytes.drain(..bytes.len().min(buffer.remaining())).as_slice());
        next_segment.take_if(|(_, bytes)| bytes.is_empty());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MemoryStream {
    fn poll_write(
        self: Pin<&mut Self>,
        _context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            // The writer learns of a closed peer only by reading.
            let _ = self
                .sender
                .send((Instant::now() + self.network.draw_delay(self.local_node), bytes.to_vec()));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
