//! The names of the keys that change on one source node.
//!
//! They come from the broadcast mode of client-side caching, which needs no change to the source's
//! configuration and no right to replicate.

use anyhow::{Context, Result, bail};
use redis::{Connection, Value};

use super::server::Keys;

pub struct ChangeFeed(Connection);

impl ChangeFeed {
    pub fn subscribe(mut connection: Connection, prefix: &str) -> Result<Self> {
        let id: u64 = redis::cmd("CLIENT").arg("ID").query(&mut connection)?;
        redis::cmd("CLIENT")
            .arg(&["TRACKING", "ON", "REDIRECT", &id.to_string(), "BCAST", "PREFIX", prefix])
            .exec(&mut connection)
            .context("the source refused CLIENT TRACKING, which needs Redis 6 or Valkey")?;
        redis::cmd("SUBSCRIBE").arg("__redis__:invalidate").exec(&mut connection)?;
        Ok(Self(connection))
    }

    /// Returns the key of every change that the source acknowledged before this call, unless an
    /// earlier call has returned it since. The source bounds their number: it closes a connection
    /// that falls behind.
    pub fn take_changed_keys(&mut self) -> Result<Keys> {
        const LOST: &str = "the connection that reports changes was lost; if the source is healthy, \
            raise its client-output-buffer-limit for pubsub";
        self.0.send_packed_command(&redis::cmd("PING").get_packed_command()).context(LOST)?;
        let mut keys = Keys::new();
        loop {
            let mut parts: Vec<Value> =
                redis::from_redis_value(self.0.recv_response().context(LOST)?)?;
            match (parts.len(), parts.pop()) {
                (2, _) => return Ok(keys),
                (3, Some(Value::Nil)) => bail!("the source was flushed or reloaded"),
                (3, Some(names)) => keys.extend(redis::from_redis_value::<Vec<Vec<u8>>>(names)?),
                (count, _) => bail!("the source sent a message of {count} parts; expected 2 or 3"),
            }
        }
    }
}
