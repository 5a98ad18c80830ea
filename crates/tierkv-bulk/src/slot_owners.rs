//! Finding the node that owns each slot.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use redis::{Connection, RedisError, Value};

const RETRIED_CODES: [&str; 3] = ["MOVED", "TRYAGAIN", "UNAVAILABLE"];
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

/// Returns whether a command that failed with `error` may succeed on the current owner.
pub fn is_transient(error: &anyhow::Error) -> bool {
    error.is::<std::io::Error>()
        || error.downcast_ref::<RedisError>().is_some_and(|error| {
            error.is_io_error() || error.code().is_some_and(|code| RETRIED_CODES.contains(&code))
        })
}
