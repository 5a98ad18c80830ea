//! Sending idempotent commands to the owners of their keys.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use redis::{Cmd, Value};
use tierkv_format::key::get_slot;

use crate::progress::Progress;
use crate::slot_owners::{OwnerMap, RETRIED_CODES, describe_error, is_transient};

const MAX_PIPELINE_LENGTH: usize = 4096;
/// The call fails after this long without a final reply.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Sends `name key arguments...` for each request, and returns the replies, errors included.
pub fn run_requests(
    owners: &OwnerMap<'_>,
    phase: &'static str,
    name: &str,
    requests: &[Vec<&str>],
) -> Result<Vec<Value>> {
    let progress =
        (requests.len() > MAX_PIPELINE_LENGTH).then(|| Progress::new(phase, requests.len() as u64));
    let slots: Vec<_> = requests.iter().map(|request| get_slot(request[0].as_bytes())).collect();
    let mut replies = vec![Value::Nil; requests.len()];
    let mut remaining: VecDeque<_> = (0..requests.len()).collect();
    let mut progress_time = Instant::now();
    while !remaining.is_empty() {
        let mut pipelines = BTreeMap::<String, Vec<usize>>::new();
        while let Some(index) = remaining.pop_front() {
            let pipeline = pipelines.entry(owners.get_owner(slots[index])).or_default();
            pipeline.push(index);
            if pipeline.len() == MAX_PIPELINE_LENGTH {
                break;
            }
        }
        let send = |indexes: &[usize]| {
            let commands =
                indexes.iter().map(|index| redis::cmd(name).arg(&requests[*index]).take());
            let mut results = Vec::new();
            let error = send_pipeline(owners, slots[indexes[0]], commands, &mut results).err();
            (results, error)
        };
        let outcomes: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> =
                pipelines.values().map(|indexes| scope.spawn(|| send(indexes))).collect();
            threads.into_iter().map(|thread| thread.join().expect("no panic")).collect()
        });
        let mut failure = None;
        for (indexes, (results, error)) in pipelines.values().zip(outcomes) {
            remaining.extend(&indexes[results.len()..]);
            match error {
                Some(error) if is_transient(&error) => failure = Some((indexes[0], error)),
                Some(error) => return Err(error),
                None => {}
            }
            for (&index, reply) in indexes.iter().zip(results) {
                if let Value::ServerError(error) = &reply
                    && RETRIED_CODES.contains(&error.code())
                {
                    remaining.push_back(index);
                    failure = Some((index, anyhow!(describe_error(error))));
                } else {
                    (replies[index], progress_time) = (reply, Instant::now());
                    progress.iter().for_each(|progress| progress.advance_position(1));
                }
            }
        }
        if let Some((index, error)) = failure {
            if progress_time.elapsed() > STALL_TIMEOUT {
                return Err(error.context(format!("{name} has failed for {STALL_TIMEOUT:?}")));
            }
            owners.reload_after_failure(slots[index]);
        }
    }
    Ok(replies)
}

fn send_pipeline(
    owners: &OwnerMap<'_>,
    slot: u16,
    commands: impl ExactSizeIterator<Item = Cmd>,
    replies: &mut Vec<Value>,
) -> Result<()> {
    let (mut connection, command_count) = (owners.connect_to_owner(slot)?, commands.len());
    let bytes: Vec<u8> = commands.flat_map(|command| command.get_packed_command()).collect();
    connection.send_packed_command(&bytes)?;
    for _ in 0..command_count {
        replies.push(connection.recv_response()?);
    }
    Ok(())
}
