//! Finding the node that owns each slot.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use redis::{FromRedisValue, RedisError, Value};
use tierkv_format::FeatureSet;

use crate::Connection;

pub const RETRIED_CODES: [&str; 5] = ["MOVED", "TRYAGAIN", "OOM", "UNAVAILABLE", "INDETERMINATE"];
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Exceeds the node's own limit for one step of an ingest.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// Opens a connection to an address, with a reply timeout.
pub type Connect<'a> = dyn Fn(&str, Duration) -> Result<Connection> + Sync + 'a;

/// Returns the owner's address by first slot, as the node at `address` knows them.
pub fn fetch_owners(connect: &Connect<'_>, address: &str) -> Result<BTreeMap<u16, String>> {
    let ranges: Vec<Value> =
        redis::cmd("CLUSTER").arg("SLOTS").query(&mut connect(address, REPLY_TIMEOUT)?)?;
    let parse_range = |range: &Value| {
        let (Value::Int(first_slot), Value::Array(owner)) =
            (range.as_sequence()?.first()?, range.as_sequence()?.get(2)?)
        else {
            return None;
        };
        let [Value::BulkString(host), Value::Int(port), ..] = &owner[..] else { return None };
        Some((*first_slot as u16, format!("{}:{port}", String::from_utf8_lossy(host))))
    };
    let owners: Option<BTreeMap<_, _>> = ranges.iter().map(parse_range).collect();
    owners
        .filter(|owners| owners.contains_key(&0))
        .context("the reply to CLUSTER SLOTS is malformed")
}

/// Returns the stored features in the reply to `INFO server`, or `None` unless it is of tierkv 0.3.0 or later.
pub fn parse_features(info: &redis::InfoDict) -> Option<FeatureSet> {
    info.get("tierkv_features").map(FeatureSet::from_bits)
}

pub struct ClusterIdentity {
    pub id: String,
    pub store_location: String,
}

/// `info` is the reply of `address` to `INFO server`.
pub fn parse_identity(info: &redis::InfoDict, address: &str) -> Result<ClusterIdentity> {
    let (id, store_location) =
        (info.get("tierkv_cluster_id").zip(info.get("tierkv_store_location")))
            .with_context(|| format!("{address} does not run tierkv 0.2.0 or later"))?;
    Ok(ClusterIdentity { id, store_location })
}

pub fn describe_error(error: &redis::ServerError) -> String {
    format!("{} {}", error.code(), error.details().unwrap_or_default())
}

/// Returns whether a command that failed with `error` may succeed on the current owner.
pub fn is_transient(error: &anyhow::Error) -> bool {
    error.is::<std::io::Error>()
        || error.downcast_ref::<RedisError>().is_some_and(|error| {
            error.is_io_error() || error.code().is_some_and(|code| RETRIED_CODES.contains(&code))
        })
}

/// The owners of a tierkv cluster, through failovers.
pub struct OwnerMap<'a> {
    connect: &'a Connect<'a>,
    /// The owner's address by first slot.
    owners: Mutex<BTreeMap<u16, String>>,
    /// Every node seen so far. The one that supplied `owners` is last.
    addresses: Mutex<VecDeque<String>>,
    has_stalled: AtomicBool,
}

impl<'a> OwnerMap<'a> {
    pub fn fetch(connect: &'a Connect<'a>, address: &str) -> Result<Self> {
        let map = Self {
            connect,
            owners: Mutex::default(),
            addresses: Mutex::default(),
            has_stalled: false.into(),
        };
        match map.load_owners(address) {
            Err(error) if error.to_string().contains("cluster support disabled") => {
                bail!(
                    "{address} is not a cluster port; pass a node's --listen address, not its endpoint"
                )
            }
            result => result.map(|()| map),
        }
    }

    fn load_owners(&self, address: &str) -> Result<()> {
        let owners = fetch_owners(self.connect, address)?;
        let mut addresses = self.addresses.lock().expect("no thread panics");
        for owner in owners.values() {
            if !addresses.contains(owner) {
                addresses.push_back(owner.clone());
            }
        }
        addresses.retain(|known| known != address);
        addresses.push_back(address.into());
        *self.owners.lock().expect("no thread panics") = owners;
        Ok(())
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.addresses.lock().expect("no thread panics").clone().into()
    }

    /// Returns one slot of each owner.
    pub fn list_owner_slots(&self) -> Vec<u16> {
        let owners = self.owners.lock().expect("no thread panics");
        BTreeMap::from_iter(owners.iter().map(|(slot, owner)| (owner, *slot)))
            .into_values()
            .collect()
    }

    pub fn get_owner(&self, slot: u16) -> String {
        let owners = self.owners.lock().expect("no thread panics");
        owners.range(..=slot).next_back().expect("slot 0 has an owner").1.clone()
    }

    /// Waits for the retry delay, and reloads the owners. An isolated node still reports its former
    /// slots, so the nodes are asked in rotation, and the owner of `failed_slot` last.
    pub fn reload_after_failure(&self, failed_slot: u16) {
        let (failed_address, mut addresses) = (self.get_owner(failed_slot), self.list_addresses());
        addresses.sort_by_key(|address| *address == failed_address);
        std::thread::sleep(RETRY_DELAY);
        addresses.iter().find_map(|address| self.load_owners(address).ok());
    }

    pub fn connect_to_owner(&self, slot: u16) -> Result<Connection> {
        (self.connect)(&self.get_owner(slot), REPLY_TIMEOUT)
    }

    /// Sends `command` once to the owner of `slot`. After a transient error it reloads the owners.
    pub fn query_owner<T: FromRedisValue>(&self, slot: u16, command: &redis::Cmd) -> Result<T> {
        let result = self
            .connect_to_owner(slot)
            .and_then(|mut connection| Ok(command.query(&mut connection)?));
        if result.as_ref().is_err_and(is_transient) {
            self.reload_after_failure(slot);
        }
        result
    }

    /// Repeats [`Self::query_owner`] after transient errors, for up to `timeout`.
    pub fn query_with_retries<T: FromRedisValue>(
        &self,
        slot: u16,
        command: &redis::Cmd,
        timeout: Duration,
    ) -> Result<T> {
        let start_time = Instant::now();
        loop {
            match self.query_owner(slot, command) {
                Err(error) if is_transient(&error) && start_time.elapsed() < timeout => {}
                result => {
                    self.has_stalled.fetch_or(result.as_ref().is_err_and(is_transient), Relaxed);
                    return result;
                }
            }
        }
    }

    /// Returns whether a call of [`Self::query_with_retries`] has reached its timeout.
    pub fn has_stalled(&self) -> bool {
        self.has_stalled.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// Starts a node that names `owner_port`, or else itself, as the owner of all slots. Returns its port.
    fn start_node(owner_port: Option<u16>, ping_reply: &'static str) -> u16 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let slots = format!(
            "*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:{}",
            owner_port.unwrap_or(port)
        );
        std::thread::spawn(move || {
            for stream in listener.incoming().map(Result::unwrap) {
                for line in BufReader::new(&stream).lines().map_while(Result::ok) {
                    let reply = match &*line {
                        "SLOTS" => &slots,
                        "PING" => ping_reply,
                        _ => continue,
                    };
                    write!(&stream, "{reply}\r\n").unwrap();
                }
            }
        });
        port
    }

    #[test]
    fn owners_are_reloaded_from_another_node_than_the_failed_one() {
        let isolated_port = start_node(None, "-UNAVAILABLE no witness answers");
        let successor_port = start_node(None, "+PONG");
        let connect = |address: &str, _| {
            let address = address.replace("successor", &format!("127.0.0.1:{successor_port}"));
            Ok(Connection::new(TcpStream::connect(address)?, 0))
        };
        let owners = OwnerMap::fetch(&connect, "successor").unwrap();
        owners.load_owners(&format!("127.0.0.1:{}", start_node(Some(isolated_port), ""))).unwrap();
        let replies = [(); 2].map(|()| owners.query_owner::<String>(0, &redis::cmd("PING")).ok());
        assert_eq!(replies, [None, Some("PONG".into())]);
    }
}
