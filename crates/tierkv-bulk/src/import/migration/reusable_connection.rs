//! A connection that outlives a server's `timeout` for idle clients.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use redis::InfoDict;

use crate::Connection;
use crate::slot_owners::Connect;

/// It is below the shortest `timeout` of a server, which is 1 s.
const MAX_UNCHECKED_IDLE_TIME: Duration = Duration::from_millis(500);
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct ReusableConnection<'a> {
    connect: &'a Connect<'a>,
    address: String,
    connection: Connection,
    /// Identifies the server's process.
    run_id: Option<String>,
    use_time: Instant,
}

impl<'a> ReusableConnection<'a> {
    pub fn open(connect: &'a Connect<'a>, address: &str) -> Result<Self> {
        let (mut connection, use_time) = (connect(address, REPLY_TIMEOUT)?, Instant::now());
        let info: InfoDict = redis::cmd("INFO").arg("server").query(&mut connection)?;
        Ok(Self {
            connect,
            address: address.into(),
            connection,
            run_id: info.get("run_id"),
            use_time,
        })
    }

    /// Replaces a connection that was closed while idle, but only by one to the same process.
    pub fn get_connection(&mut self) -> Result<&mut Connection> {
        if self.use_time.elapsed() > MAX_UNCHECKED_IDLE_TIME
            && let Err(error) = redis::cmd("PING").exec(&mut self.connection)
        {
            ensure!(self.run_id.is_some(), error);
            let replacement = Self::open(self.connect, &self.address).context(error)?;
            ensure!(
                replacement.run_id == self.run_id,
                "{} has restarted, or its address leads to another server",
                self.address
            );
            *self = replacement;
        }
        self.use_time = Instant::now();
        Ok(&mut self.connection)
    }
}
