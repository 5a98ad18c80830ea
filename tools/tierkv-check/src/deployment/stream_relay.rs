//! A TCP relay that can hold traffic, reset connections, and kill the node at a store request.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};

use super::crash_point::{CrashTrigger, Moment};

const BUFFER_LENGTH: usize = 64 << 10;
/// Time for the node to act on a reply before it is killed.
const AFTER_REPLY_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct StreamLink {
    is_held: watch::Sender<bool>,
    reset: Notify,
    pub(super) crash_trigger: CrashTrigger,
}

impl StreamLink {
    /// While the link is held, bytes wait in the relay. They are delivered afterwards even if their sender has
    /// closed the connection, so a request can apply long after it timed out.
    pub fn set_held(&self, is_held: bool) {
        self.is_held.send_replace(is_held);
    }

    pub fn reset_connections(&self) {
        self.reset.notify_waiters();
    }

    /// Must be called inside a Tokio runtime.
    pub(super) fn start_relay(
        self: &Arc<Self>,
        address: SocketAddr,
        destination: SocketAddr,
    ) -> io::Result<()> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        tokio::spawn(self.clone().accept_connections(socket.listen(4096)?, destination));
        Ok(())
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener, destination: SocketAddr) {
        loop {
            let Ok((client, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            let link = self.clone();
            tokio::spawn(async move {
                tokio::select! {
                    _ = link.relay_connection(client, destination) => {}
                    () = link.reset.notified() => {}
                }
            });
        }
    }

    async fn wait_until_released(&self) {
        self.is_held.subscribe().wait_for(|is_held| !is_held).await.ok();
    }

    async fn relay_connection(
        &self,
        mut client: TcpStream,
        destination: SocketAddr,
    ) -> io::Result<()> {
        let mut server = TcpStream::connect(destination).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((mut client_input, mut client_output), (mut server_input, mut server_output)) =
            (client.split(), server.split());
        // HTTP/1.1 clients send one request at a time, so the first bytes after a reply begin a request.
        let unanswered = Mutex::new(None);
        let trigger = &self.crash_trigger;
        let forward_requests = async {
            let mut buffer = vec![0; BUFFER_LENGTH];
            while let length @ 1.. = client_input.read(&mut buffer).await? {
                self.wait_until_released().await;
                {
                    let mut unanswered = unanswered.lock();
                    let request = unanswered
                        .get_or_insert_with(|| trigger.classify_request(&buffer[..length]));
                    if trigger.reach_moment(request.as_ref(), Moment::BeforeRequest) {
                        break;
                    }
                }
                server_output.write_all(&buffer[..length]).await?;
                trigger.reach_moment(
                    unanswered.lock().as_ref().and_then(Option::as_ref),
                    Moment::InFlight,
                );
            }
            io::Result::Ok(())
        };
        let forward_replies = async {
            let mut buffer = vec![0; BUFFER_LENGTH];
            while let length @ 1.. = server_input.read(&mut buffer).await? {
                self.wait_until_released().await;
                let request = unanswered.lock().take().flatten();
                if trigger.reach_moment(request.as_ref(), Moment::BeforeReply) {
                    break;
                }
                client_output.write_all(&buffer[..length]).await?;
                if request.is_some() && trigger.is_armed() {
                    tokio::time::sleep(AFTER_REPLY_DELAY).await;
                    trigger.reach_moment(request.as_ref(), Moment::AfterReply);
                }
            }
            io::Result::Ok(())
        };
        tokio::select! {
            result = forward_requests => result,
            result = forward_replies => result,
        }
    }
}
