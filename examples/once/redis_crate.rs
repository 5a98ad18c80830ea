//! Exactly-once writes with the `redis` crate (features `cluster-async` and `tokio-comp`).

use std::time::{Duration, Instant};

use redis::cluster_async::ClusterConnection;
use redis::{ErrorKind, RedisError, RedisResult, Value};

const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const TRANSIENT_CODES: [&str; 5] = ["INDETERMINATE", "UNAVAILABLE", "OOM", "TRYAGAIN", "MOVED"];
/// Any other refusal, such as NOAUTH or CORRUPT, says nothing about an earlier attempt.
const FINAL_CODES: [&str; 7] =
    ["ERR", "WRONGTYPE", "INVALIDOBJ", "CROSSSLOT", "ERASED", "LOSTDELETES", "APPLIED"];
/// Nor does an `ERR` with one of these prefixes, which depends on the node.
const NODE_REFUSALS: [&str; 7] = [
    CONNECTION_LIMIT,
    "Protocol error",
    "internal error",
    "unknown command",
    "invalid forwarded request",
    "a write of",
    "the direct port",
];
const CONNECTION_LIMIT: &str = "max number of clients reached";

fn is_transient(error: &RedisError) -> bool {
    // An error without a code comes from the connection, not from the server.
    error.code().is_none_or(|code| TRANSIENT_CODES.contains(&code))
        || error.detail() == Some(CONNECTION_LIMIT)
}

fn is_final(error: &RedisError) -> bool {
    let detail = error.detail().unwrap_or_default();
    error.code().is_some_and(|code| FINAL_CODES.contains(&code))
        && !NODE_REFUSALS.iter().any(|prefix| detail.starts_with(prefix))
}

/// Runs a write whose second element is its key. `request_id` is a new UUIDv7. After an error of
/// [`ErrorKind::Client`] the outcome is unknown: repeat the call with the same `request_id`. The
/// code `APPLIED` means that an earlier attempt ran, and that its reply is not kept.
pub async fn execute_once(
    connection: &mut ClusterConnection,
    command: &[String],
    request_id: &str,
) -> RedisResult<Value> {
    let mut request = redis::cmd("ONCE");
    request.arg(&command[1]).arg(request_id).arg(command);
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match request.query_async(connection).await {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            Err(error) if !is_final(&error) => {
                let description = "the outcome of the write is unknown";
                return Err((ErrorKind::Client, description, error.to_string()).into());
            }
            result => return result,
        }
    }
}
