//! Sends one request to every node.

use std::time::Instant;

use anyhow::Result;
use serde_json::Value;

use super::report::{NodeReply, Prices, Report};
use crate::cli::client::ClientOptions;

const FETCH_CONCURRENCY: usize = 64;

pub fn fetch_concurrently<T: Sync, R: Send>(nodes: &[T], fetch: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let mut replies = Vec::new();
    for nodes in nodes.chunks(FETCH_CONCURRENCY) {
        std::thread::scope(|scope| {
            let threads: Vec<_> = nodes.iter().map(|node| scope.spawn(|| fetch(node))).collect();
            replies.extend(threads.into_iter().map(|thread| thread.join().expect("no panic")));
        });
    }
    replies
}

fn fetch_node_reply(client: &ClientOptions, member: &Value) -> NodeReply {
    let status = match member["state"].as_str() {
        // Another program may use its address by now.
        Some("stopped") => Err("stopped".to_owned()),
        _ => (client.fetch_status(member["address"].as_str().unwrap_or("")))
            .map_err(|error| format!("{error:#}")),
    };
    NodeReply { member: member.clone(), status, time: Instant::now() }
}

pub fn fetch_report(
    client: &ClientOptions,
    address: &str,
    prices: Prices,
    previous: Option<&Report>,
) -> Result<Report> {
    // A watch outlives the node that it was started on.
    let mut other_addresses = previous.into_iter().flat_map(Report::list_reachable_addresses);
    let seed = client.fetch_status(address).or_else(|error| {
        other_addresses.find_map(|address| client.fetch_status(address).ok()).ok_or(error)
    })?;
    let members = seed["cluster"]["nodes"].as_array().map_or(&[][..], Vec::as_slice);
    let replies = fetch_concurrently(members, |member| fetch_node_reply(client, member));
    Ok(Report::new(&seed, replies, previous, prices))
}
