//! Puts the sockets of peer links into the thread's [`SocketDriver`].

use std::any::Any;
use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use tierkv_cluster::PeerStream;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_util::either::Either;

use super::driver::SocketDriver;
use super::socket_stream::SocketStream;
use crate::link::{LinkBackend, LinkStream};

impl LinkStream for Either<SocketStream, PeerStream> {
    fn offer_buffer(&mut self, buffer: &mut Vec<u8>) {
        if let Self::Left(stream) = self {
            stream.try_send_buffer(buffer);
        }
    }
}

impl LinkBackend for Rc<RefCell<SocketDriver>> {
    /// The streams of an in-memory network have no socket.
    type Stream = Either<SocketStream, PeerStream>;

    fn register_stream(&self, stream: PeerStream) -> io::Result<Self::Stream> {
        if !(&*stream as &dyn Any).is::<TcpStream>() {
            return Ok(Either::Right(stream));
        }
        let stream = (stream as Box<dyn Any>).downcast::<TcpStream>().expect("the type matches");
        SocketStream::new(self.clone(), stream.into_std()?).map(Either::Left)
    }

    fn run_checkpoint(&self) {
        self.borrow_mut().run_due_checkpoint(Instant::now());
    }
}
