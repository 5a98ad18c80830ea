//! Sending the transactions of a chunk to their owners, until each has applied exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use redis::Value;
use tierkv_format::Feature;

use super::chunk::{BadRow, Chunk, Origin, Transaction};
use super::state::{ImportState, Target};
use super::summary::{ImportSummary, RowOutcome};
use crate::Connection;
use crate::slot_owners::{
    ClusterIdentity, Connect, OwnerMap, RETRIED_CODES, describe_error, parse_features,
    parse_identity,
};

const CONNECTIONS_PER_NODE: u16 = 4;
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// The import stops after this long without one applied transaction.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// With a rate limit, one request holds the rows of this long, which exceeds a typical commit.
const PACING_INTERVAL: Duration = Duration::from_millis(250);

enum Outcome {
    /// Holds the reply to each IMPORT command, or nil if the cluster no longer has it.
    Applied(Vec<Value>),
    Retry(anyhow::Error),
    /// The transaction exceeds a limit that depends on the stored rows, so it was not applied.
    TooLarge(anyhow::Error),
    Fatal(anyhow::Error),
}

/// The cluster's time, advanced by this machine's monotonic clock.
#[derive(Clone, Copy)]
pub struct ClusterClock {
    unix_ms: u64,
    reply_time: Instant,
}

impl ClusterClock {
    fn fetch(connection: &mut Connection) -> Result<Self> {
        let (seconds, microseconds): (u64, u64) = redis::cmd("TIME").query(connection)?;
        Ok(Self { unix_ms: seconds * 1000 + microseconds / 1000, reply_time: Instant::now() })
    }

    pub fn get_unix_ms(self) -> u64 {
        self.to_unix_ms(Instant::now())
    }

    /// `time` must not precede the reading of the clock.
    pub fn to_unix_ms(self, time: Instant) -> u64 {
        self.unix_ms + (time - self.reply_time).as_millis() as u64
    }
}

pub struct Sender<'a> {
    connect: &'a Connect<'a>,
    seed_address: String,
    pub owners: Arc<OwnerMap<'a>>,
    /// The rows that would have replaced a write since the start of the import, until the caller takes them.
    pub withheld_rows: Vec<Origin>,
    /// The slots in which a delete has dropped a row or a field, until the caller takes them.
    pub slots_with_deletions: BTreeSet<u16>,
    may_have_written: bool,
    /// Zero without a rate limit.
    time_per_row: Duration,
}

impl<'a> Sender<'a> {
    pub fn new(address: &str, connect: &'a Connect<'a>) -> Result<Self> {
        Ok(Self {
            connect,
            seed_address: address.into(),
            owners: Arc::new(OwnerMap::fetch(connect, address)?),
            withheld_rows: Vec::new(),
            slots_with_deletions: BTreeSet::new(),
            may_have_written: false,
            time_per_row: Duration::ZERO,
        })
    }

    pub fn with_max_rate(self, rows_per_second: Option<NonZeroU32>) -> Self {
        let time_per_row = rows_per_second.map(|rate| Duration::from_secs(1) / rate.get());
        Self { time_per_row: time_per_row.unwrap_or_default(), ..self }
    }

    /// Fails if an owner could restore an erased key, unless the import `restores_erased` keys.
    pub fn fetch_target(&self, restores_erased: bool) -> Result<Target> {
        let mut connection = (self.connect)(&self.seed_address, REPLY_TIMEOUT)?;
        let info: redis::InfoDict = redis::cmd("INFO").arg("server").query(&mut connection)?;
        let ClusterIdentity { id: cluster_id, store_location } =
            parse_identity(&info, &self.seed_address)?;
        // `tierkv upgrade` enables the feature only once no earlier release runs.
        let is_upgraded =
            parse_features(&info).is_some_and(|features| features.contains(Feature::EraseBlocks));
        if !is_upgraded && !restores_erased {
            self.refuse_earlier_owners()?;
        }
        Ok(Target {
            cluster_id,
            store_location,
            unix_ms: ClusterClock::fetch(&mut connection)?.get_unix_ms(),
        })
    }

    fn refuse_earlier_owners(&self) -> Result<()> {
        for slot in self.owners.list_owner_slots() {
            let info = self.owners.query_with_retries(
                slot,
                redis::cmd("INFO").arg("server"),
                STALL_TIMEOUT,
            )?;
            if parse_features(&info).is_none() {
                bail!(
                    "{} runs release 0.2.0, which would import the rows of erased keys; upgrade all nodes first",
                    self.owners.get_owner(slot)
                );
            }
        }
        Ok(())
    }

    /// Returns the cluster's time, through failovers and restarts.
    pub fn fetch_unix_ms(&self) -> Result<u64> {
        let (seconds, microseconds): (u64, u64) =
            self.owners.query_with_retries(0, &redis::cmd("TIME"), STALL_TIMEOUT)?;
        Ok(seconds * 1000 + microseconds / 1000)
    }

    /// Returns the clock of the first node that answers.
    pub fn fetch_clock(&self) -> Result<ClusterClock> {
        let fetch =
            |address: &str| ClusterClock::fetch(&mut (self.connect)(address, CLOCK_TIMEOUT)?);
        (self.owners.list_addresses().iter().find_map(|address| fetch(address).ok()))
            .map_or_else(|| fetch(&self.seed_address), Ok)
    }

    pub fn may_have_written(&self) -> bool {
        self.may_have_written
    }

    /// Counts the rows in `summary`, except those that the server refused, which it returns.
    /// A caller whose rerun reuses request IDs passes `state`, which records split transactions.
    pub fn send_chunk(
        &mut self,
        chunk: &Chunk,
        summary: &mut ImportSummary,
        mut state: Option<&mut ImportState>,
    ) -> Result<Vec<BadRow>> {
        // Each node owns ranges of slots, so this order spreads every group over all nodes.
        let mut slots: Vec<_> = chunk.transactions.keys().copied().collect();
        slots.sort_by_key(|slot| slot.reverse_bits());
        let mut refused_rows = Vec::new();
        while !slots.is_empty() {
            let (start_time, mut group, mut duration) =
                (Instant::now(), Vec::new(), Duration::ZERO);
            while let Some(slot) = slots.pop_if(|_| duration < PACING_INTERVAL) {
                duration += self.time_per_row * chunk.transactions[&slot].origins.len() as u32;
                group.push(slot);
            }
            refused_rows.extend(self.send_slots(chunk, group, summary, state.as_deref_mut())?);
            std::thread::sleep(duration.saturating_sub(start_time.elapsed()));
        }
        Ok(refused_rows)
    }

    /// Repeats the transactions of the `remaining` slots until each has applied.
    fn send_slots(
        &mut self,
        chunk: &Chunk,
        mut remaining: Vec<u16>,
        summary: &mut ImportSummary,
        mut state: Option<&mut ImportState>,
    ) -> Result<Vec<BadRow>> {
        let mut refused_rows = Vec::new();
        let mut progress_time = Instant::now();
        loop {
            let mut last_error = None;
            let (split_slots, whole_slots): (Vec<_>, _) = remaining.drain(..).partition(|slot| {
                let request_id = &chunk.transactions[slot].request_id;
                state.as_ref().is_some_and(|state| state.is_split(*slot, request_id))
            });
            let mut outcomes = self.send_once(chunk, whole_slots);
            for slot in split_slots {
                let error = anyhow!("an earlier attempt split the transaction of slot {slot}");
                outcomes.push((slot, Outcome::TooLarge(error)));
            }
            self.may_have_written |=
                outcomes.iter().any(|(_, outcome)| !matches!(outcome, Outcome::Fatal(_)));
            for (slot, outcome) in outcomes {
                match outcome {
                    Outcome::Applied(replies) => {
                        let former_count = summary.count_deletions();
                        refused_rows.extend(count_rows(
                            &chunk.transactions[&slot],
                            &replies,
                            summary,
                            &mut self.withheld_rows,
                        ));
                        if summary.count_deletions() > former_count {
                            self.slots_with_deletions.insert(slot);
                        }
                        progress_time = Instant::now();
                    }
                    Outcome::Retry(error) => {
                        remaining.push(slot);
                        last_error = Some(error);
                    }
                    Outcome::TooLarge(error) => {
                        let transaction = &chunk.transactions[&slot];
                        let parts = transaction.split_in_half().ok_or(error)?;
                        if let Some(state) = &mut state {
                            state.record_split(slot, &transaction.request_id)?;
                        }
                        for part in parts {
                            let mut part_chunk = Chunk::default();
                            part_chunk.transactions.insert(slot, part);
                            refused_rows.extend(self.send_slots(
                                &part_chunk,
                                vec![slot],
                                summary,
                                state.as_deref_mut(),
                            )?);
                        }
                        progress_time = Instant::now();
                    }
                    Outcome::Fatal(error) => return Err(error),
                }
            }
            let Some(error) = last_error else { return Ok(refused_rows) };
            if progress_time.elapsed() > STALL_TIMEOUT {
                bail!(
                    "no write applied for {STALL_TIMEOUT:?}: {error:#}; run the same command again to resume the import"
                );
            }
            self.owners.reload_after_failure(remaining[0]);
        }
    }

    fn send_once(&self, chunk: &Chunk, slots: Vec<u16>) -> Vec<(u16, Outcome)> {
        let mut pipelines: BTreeMap<_, Vec<u16>> = BTreeMap::new();
        for slot in slots {
            let address = self.owners.get_owner(slot);
            pipelines.entry((address, slot % CONNECTIONS_PER_NODE)).or_default().push(slot);
        }
        std::thread::scope(|scope| {
            let send = |address: &str, slots: Vec<u16>| {
                let mut outcomes = Vec::new();
                if let Err(error) = self.send_pipeline(
                    address,
                    slots.iter().map(|slot| &chunk.transactions[slot]),
                    &mut outcomes,
                ) {
                    outcomes
                        .resize_with(slots.len(), || Outcome::Retry(anyhow!("{address}: {error}")));
                }
                slots.into_iter().zip(outcomes)
            };
            let threads: Vec<_> = pipelines
                .into_iter()
                .map(|((address, _), slots)| scope.spawn(move || send(&address, slots)))
                .collect();
            threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("sending does not panic"))
                .collect()
        })
    }

    fn send_pipeline<'t>(
        &self,
        address: &str,
        transactions: impl Iterator<Item = &'t Transaction> + Clone,
        outcomes: &mut Vec<Outcome>,
    ) -> Result<()> {
        let mut connection = (self.connect)(address, REPLY_TIMEOUT)?;
        let parts: Vec<&[u8]> = transactions
            .clone()
            .flat_map(|transaction| [&transaction.bytes[..], b"*1\r\n$4\r\nEXEC\r\n"])
            .collect();
        connection.send_packed_command(&parts.concat())?;
        for transaction in transactions {
            // MULTI, ONCE, the commands and EXEC each have a reply.
            let replies = (0..transaction.origins.len() + 3).map(|_| connection.recv_response());
            outcomes.push(interpret_replies(transaction, replies.collect::<Result<_, _>>()?));
        }
        Ok(())
    }
}

fn interpret_replies(transaction: &Transaction, mut replies: Vec<Value>) -> Outcome {
    if let Some(Value::ServerError(error)) =
        replies.iter().find(|reply| matches!(reply, Value::ServerError(_)))
    {
        let description = describe_error(error);
        return match error.code() {
            // An import never reuses a request ID for other rows.
            "EXPIREDID" if description.contains("already ran") => {
                Outcome::Applied(vec![Value::Nil; transaction.origins.len()])
            }
            code if RETRIED_CODES.contains(&code) => Outcome::Retry(anyhow!(description)),
            "ERR" if description.ends_with("; split it") => Outcome::TooLarge(anyhow!(description)),
            _ => Outcome::Fatal(anyhow!("the cluster refused the import: {description}")),
        };
    }
    match replies.pop() {
        // Counting from the end is right whether or not the array has an element for ONCE.
        Some(Value::Array(mut results)) if results.len() >= transaction.origins.len() => {
            results.drain(..results.len() - transaction.origins.len());
            Outcome::Applied(results)
        }
        _ => Outcome::Fatal(anyhow!("EXEC did not return a reply for each command")),
    }
}

/// Counts the rows of `transaction` in `summary`, except the refused ones, which it returns.
fn count_rows(
    transaction: &Transaction,
    replies: &[Value],
    summary: &mut ImportSummary,
    withheld_rows: &mut Vec<Origin>,
) -> Vec<BadRow> {
    let parse_reply = |reply: &Value, field_count: usize| match reply {
        // A row that has lost all of its fields only removes its key.
        Value::Int(count @ 1..) if *count as usize == field_count => Ok(RowOutcome::Deleted),
        Value::Int(count @ 0..) => Ok(RowOutcome::Written { dropped_field_count: *count as u64 }),
        Value::Nil => Ok(RowOutcome::Unknown),
        Value::Int(-1) => Ok(RowOutcome::Deleted),
        Value::Int(-2) => Ok(RowOutcome::Flushed),
        Value::Int(-3) => Ok(RowOutcome::Expired),
        Value::Int(-4) => Ok(RowOutcome::Withheld),
        Value::Int(-5) => Ok(RowOutcome::Unmerged),
        Value::ServerError(error) => Err(describe_error(error)),
        _ => Err("the reply to IMPORT is malformed".to_owned()),
    };
    let mut refused_rows = Vec::new();
    for ((origin, field_count), reply) in
        transaction.origins.iter().zip(&transaction.field_counts).zip(replies)
    {
        match parse_reply(reply, *field_count) {
            Ok(outcome) => {
                summary.count_row(outcome);
                withheld_rows.extend(matches!(outcome, RowOutcome::Withheld).then_some(*origin));
            }
            Err(cause) => refused_rows.push(BadRow { origin: *origin, cause }),
        }
    }
    refused_rows
}
