//! Limits new connections to an HTTP store that accepts them slowly.
//!
//! A connection in the store's accept queue looks established, so its request waits there and times out. The abandoned
//! connection stays in the queue, and the retry adds another. The queue is in order, so a reply on a new connection
//! shows that all earlier ones have left it. The later ones are *unconfirmed*.

use std::time::Duration;

use tokio::time::Instant;

/// The limit starts after this many abandoned new connections without a reply on any new one.
const MIN_ABANDONED_COUNT: u32 = 16;
/// The limit on unconfirmed connections starts here. Each first reply within [`PROMPT_REPLY_TIME`] adds one.
const MIN_LIMIT: u64 = 4;
const PROMPT_REPLY_TIME: Duration = Duration::from_millis(500);
/// At this value the limit is removed.
const MAX_LIMIT: u64 = 256;
/// It is also removed once it has delayed no connection for this long.
const IDLE_LIFETIME: Duration = Duration::from_secs(60);
/// All nodes may start together, each with hundreds of takeovers and no connection. So a process starts with this
/// limit, which is removed sooner.
const START_LIMIT: u64 = 32;
const START_IDLE_LIFETIME: Duration = Duration::from_secs(10);
/// Unconfirmed connections can hang forever, so one more may open after this time without any reply,
const SILENT_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// and after this time in any case.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A connection on which the first request has been sent.
#[derive(Clone, Copy)]
pub(crate) struct NewConnection {
    /// Connections are numbered from 1, in the order in which they start to open.
    number: u64,
    /// Connections with a higher number are behind this one in the accept queue.
    last_concurrent_number: u64,
    established_at: Instant,
}

pub(crate) struct ConnectionLimit {
    max_unconfirmed_count: Option<u64>,
    idle_lifetime: Duration,
    /// A new connection has waited for [`PROMPT_REPLY_TIME`] or longer.
    has_slow_connection: bool,
    last_opened_number: u64,
    last_confirmed_number: u64,
    abandoned_count: u32,
    opened_at: Instant,
    answered_at: Instant,
    needed_at: Instant,
}

impl ConnectionLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            max_unconfirmed_count: Some(START_LIMIT),
            idle_lifetime: START_IDLE_LIFETIME,
            has_slow_connection: false,
            last_opened_number: 0,
            last_confirmed_number: 0,
            abandoned_count: 0,
            opened_at: now,
            answered_at: now,
            needed_at: now,
        }
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.max_unconfirmed_count.is_some() && now - self.needed_at < self.idle_lifetime
    }

    /// Returns whether closed connections would be slow to replace.
    pub fn is_opening_slow(&self, now: Instant) -> bool {
        self.has_slow_connection && self.is_active(now)
    }

    /// Returns the number of a connection that may open now, or else the time of the next probe.
    pub fn try_open(&mut self, now: Instant) -> Result<u64, Instant> {
        if !self.is_active(now) {
            self.max_unconfirmed_count = None;
        }
        let unconfirmed_count = self.last_opened_number - self.last_confirmed_number;
        if self.max_unconfirmed_count.is_some_and(|limit| unconfirmed_count >= limit) {
            self.needed_at = now;
            let probe_time = (self.opened_at + PROBE_INTERVAL)
                .min(self.opened_at.max(self.answered_at) + SILENT_PROBE_INTERVAL);
            if now < probe_time {
                return Err(probe_time);
            }
        }
        (self.last_opened_number, self.opened_at) = (self.last_opened_number + 1, now);
        Ok(self.last_opened_number)
    }

    pub fn describe_connection(&self, number: u64, established_at: Instant) -> NewConnection {
        NewConnection { number, last_concurrent_number: self.last_opened_number, established_at }
    }

    /// `connection` is `None` for a reply on a reused connection.
    pub fn record_reply(&mut self, connection: Option<NewConnection>, now: Instant) {
        self.answered_at = now;
        let Some(connection) = connection else { return };
        self.last_confirmed_number = self.last_confirmed_number.max(connection.number);
        self.abandoned_count = 0;
        if now - connection.established_at < PROMPT_REPLY_TIME {
            self.max_unconfirmed_count = self
                .max_unconfirmed_count
                .map(|limit| limit + 1)
                .filter(|limit| *limit < MAX_LIMIT);
        } else {
            self.has_slow_connection = true;
        }
    }

    /// Records that the first request of `connection` was cancelled before its reply.
    pub fn record_abandonment(&mut self, connection: NewConnection, now: Instant) {
        if self.last_confirmed_number > connection.last_concurrent_number {
            // The store accepted it, so requests hang for another reason, and each needs a replacement.
            self.max_unconfirmed_count = None;
            return;
        }
        self.abandoned_count = self.abandoned_count.saturating_add(1);
        if self.abandoned_count >= MIN_ABANDONED_COUNT {
            (self.max_unconfirmed_count, self.needed_at) = (Some(MIN_LIMIT), now);
            (self.idle_lifetime, self.has_slow_connection) = (IDLE_LIFETIME, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opens as many connections as `limit` allows at `now`, up to 100.
    fn open_connections(limit: &mut ConnectionLimit, now: Instant) -> Vec<NewConnection> {
        let open =
            |_| limit.try_open(now).ok().map(|number| limit.describe_connection(number, now));
        (0..100).map_while(open).collect()
    }

    #[test]
    fn limit_starts_with_abandoned_connections_and_ends_if_they_were_accepted() {
        let start = Instant::now();
        let mut limit = ConnectionLimit::new(start);
        assert_eq!(open_connections(&mut limit, start).len() as u64, START_LIMIT);
        let hung = open_connections(&mut limit, start + START_IDLE_LIFETIME);
        let now = start + START_IDLE_LIFETIME + Duration::from_secs(5);
        hung[..50].iter().for_each(|connection| limit.record_abandonment(*connection, now));
        let probes = open_connections(&mut limit, now);
        assert_eq!((hung.len(), probes.len()), (100, 1));
        assert_eq!(limit.try_open(now), Err(now + SILENT_PROBE_INTERVAL));

        limit.record_reply(Some(probes[0]), now);
        assert_eq!(open_connections(&mut limit, now).len() as u64, MIN_LIMIT + 1);
        assert!(limit.is_active(now) && !limit.is_active(now + IDLE_LIFETIME));
        limit.record_abandonment(hung[50], now);
        assert_eq!(open_connections(&mut limit, now).len(), 100);
    }
}
