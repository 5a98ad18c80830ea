//! Limits the rate of password guesses from each client address, across connections.
//!
//! While an address is at its limit, a right password waits like a wrong one. Otherwise the wait itself
//! would answer the guess. Only a new wrong password counts against the limit.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tierkv_format::KeyHasher;
use tokio::time::Instant;

use super::{User, Users};

/// Addresses share this many rate limits, by a hash with a secret key.
const BUCKET_COUNT: usize = 1024;
const GUESS_INTERVAL: Duration = Duration::from_millis(100);
const BURST_GUESS_COUNT: u32 = 20;
/// Clients that retry an outdated password make no new guess.
const MAX_WRONG_DIGEST_COUNT: usize = 256;
/// A right password of this length never waits: a random one is beyond guessing at any rate.
const LONG_PASSWORD_BYTES: usize = 32;

pub(crate) enum GuessResult {
    Accepted(User),
    Wrong,
    /// The password may be offered again at this time.
    Delayed(Instant),
}

pub(crate) struct GuessLimiter {
    hasher: KeyHasher,
    /// For each bucket, when it allows a whole burst again.
    refill_times: Box<[Instant]>,
    wrong_digests: VecDeque<blake3::Hash>,
}

impl GuessLimiter {
    pub fn new(hasher: KeyHasher) -> Self {
        let refill_times = vec![Instant::now(); BUCKET_COUNT].into();
        Self { hasher, refill_times, wrong_digests: VecDeque::new() }
    }

    /// One host can use every address of an IPv6 network of 64 bits.
    fn get_bucket_index(&self, peer_address: &str) -> usize {
        let host = peer_address.parse().map(|address: SocketAddr| address.ip().to_canonical());
        let network = match host {
            Ok(IpAddr::V4(host)) => u64::from(host.to_bits()),
            Ok(IpAddr::V6(host)) => (host.to_bits() >> 64) as u64,
            Err(_) => 0,
        };
        // The lowest bit of a position is no part of the hash.
        (self.hasher.hash_key(&network.to_le_bytes()).position >> 1) as usize % BUCKET_COUNT
    }

    pub fn check_password(
        &mut self,
        users: &Users,
        peer_address: &str,
        name: &[u8],
        password: &[u8],
    ) -> GuessResult {
        let (now, index) = (Instant::now(), self.get_bucket_index(peer_address));
        let mut hasher = blake3::Hasher::new();
        let digest = hasher.update(blake3::hash(name).as_bytes()).update(password).finalize();
        let is_repeated = self.wrong_digests.contains(&digest);
        let refill_time = self.refill_times[index].max(now);
        let delay = (refill_time - now).saturating_sub(GUESS_INTERVAL * (BURST_GUESS_COUNT - 1));
        let may_check = delay.is_zero() || is_repeated || !users.is_authentication_required();
        match users.authenticate(name, password) {
            Some(user) if may_check || password.len() >= LONG_PASSWORD_BYTES => {
                GuessResult::Accepted(user)
            }
            _ if !may_check => GuessResult::Delayed(now + delay),
            _ if is_repeated || !users.is_authentication_required() => GuessResult::Wrong,
            _ => {
                self.refill_times[index] = refill_time + GUESS_INTERVAL;
                self.wrong_digests.truncate(MAX_WRONG_DIGEST_COUNT - 1);
                self.wrong_digests.push_front(digest);
                GuessResult::Wrong
            }
        }
    }
}
