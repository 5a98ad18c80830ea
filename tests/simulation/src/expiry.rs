//! Random clients that change and read the TTLs of hashes and of their fields.
//!
//! One client writes, so a sequential model predicts each of its replies. Another reads concurrently,
//! and neither may see a value that an earlier reply showed to be gone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::random::Random;
use crate::resp::Reply;
use crate::world::World;

const FIELD_COUNT: usize = 3;
/// How far a namespace clock can pass the true time through clock errors that a date cannot reveal.
const MAX_CLOCK_LEAD_MS: u64 = 4000;

/// Fails the run once a manifest has a clock or a request floor in the future.
pub async fn watch_namespace_clocks(world: Arc<World>) {
    loop {
        sleep(Duration::from_millis(500)).await;
        for head in world.monitor.list_heads() {
            let lead_ms =
                head.clock_ms.max(head.request_floor_ms).saturating_sub(world.env.get_unix_ms());
            if lead_ms > MAX_CLOCK_LEAD_MS {
                world.failures.report(
                    Check::ManifestOrder,
                    format!("{head:?} is {lead_ms} ms in the future"),
                );
            }
        }
    }
}

/// An expiry time of `None` removes the TTL.
#[derive(Clone, Copy)]
enum Change {
    SetField { field: usize, value: u64 },
    SetFieldExpiry { field: usize, expiry_ms: Option<u64> },
    SetKeyExpiry(Option<u64>),
    DeleteField(usize),
    DeleteKey,
}

impl Change {
    fn draw(random: &mut Random, world: &World) -> Self {
        let (field, ttl_ms) = (random.draw(0..FIELD_COUNT), random.draw_size(20, 20_000) as u64);
        let expiry_ms = random.draw_flag(0.7).then(|| world.env.get_unix_ms() + ttl_ms);
        match random.draw(0..20) {
            0..7 => Self::SetField { field, value: world.take_timestamp_us() },
            7..13 => Self::SetFieldExpiry { field, expiry_ms },
            13..18 => Self::SetKeyExpiry(expiry_ms),
            18 => Self::DeleteField(field),
            _ => Self::DeleteKey,
        }
    }

    fn encode_command(self, key: &str, width: usize) -> String {
        match self {
            Self::SetField { field, value } => format!("HSET {key} {field} {value:0width$}"),
            Self::SetFieldExpiry { field, expiry_ms: Some(expiry_ms) } => {
                format!("HPEXPIREAT {key} {expiry_ms} FIELDS 1 {field}")
            }
            Self::SetFieldExpiry { field, .. } => format!("HPERSIST {key} FIELDS 1 {field}"),
            Self::SetKeyExpiry(Some(expiry_ms)) => format!("PEXPIREAT {key} {expiry_ms}"),
            Self::SetKeyExpiry(None) => format!("PERSIST {key}"),
            Self::DeleteField(field) => format!("HDEL {key} {field}"),
            Self::DeleteKey => format!("DEL {key}"),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Field {
    value: u64,
    expiry_ms: Option<u64>,
}

#[derive(Debug, Default)]
struct RowModel {
    fields: [Option<Field>; FIELD_COUNT],
    expiry_ms: Option<u64>,
}

impl RowModel {
    fn remove_expired_data(&mut self, now_ms: u64) {
        let is_expired = |expiry_ms: Option<u64>| expiry_ms.is_some_and(|time_ms| time_ms < now_ms);
        self.fields = self.fields.map(|field| field.filter(|field| !is_expired(field.expiry_ms)));
        if is_expired(self.expiry_ms) || self.fields.iter().all(Option::is_none) {
            *self = Self::default();
        }
    }

    fn apply_change(&mut self, change: Change, now_ms: u64) {
        self.remove_expired_data(now_ms);
        // Data is readable in the millisecond of its expiry, unless the command sets that time then.
        let convert = |expiry_ms: u64| if expiry_ms == now_ms { 0 } else { expiry_ms };
        match change {
            Change::SetField { field, value } => {
                self.fields[field] = Some(Field { value, expiry_ms: None })
            }
            Change::SetFieldExpiry { field, expiry_ms } => {
                self.fields[field]
                    .iter_mut()
                    .for_each(|field| field.expiry_ms = expiry_ms.map(convert));
            }
            Change::SetKeyExpiry(expiry_ms) => self.expiry_ms = expiry_ms.map(convert),
            Change::DeleteField(field) => self.fields[field] = None,
            Change::DeleteKey => *self = Self::default(),
        }
        self.remove_expired_data(now_ms);
    }
}

/// The first replies that showed a value, and that showed it to be gone.
struct Lifetime {
    seen_us: u64,
    gone_us: Option<u64>,
}

#[derive(Default)]
struct Rows {
    /// The writer starts a new row after a write with an unknown outcome.
    current_row: AtomicU64,
    /// By row and field, and then by value.
    lifetimes: Mutex<BTreeMap<(u64, usize), BTreeMap<u64, Lifetime>>>,
}

fn get_row_key(row: u64) -> String {
    format!("{{t0}}expiring{row}")
}

fn parse_numbers(replies: &[Reply]) -> Vec<Option<u64>> {
    let parse =
        |reply: &Reply| if let Reply::Text(text) = reply { text.parse().ok() } else { None };
    replies.iter().map(parse).collect()
}

impl Rows {
    fn check_observation(&self, world: &World, row: u64, start_us: u64, values: &[Option<u64>]) {
        let (end_us, mut lifetimes) = (world.take_timestamp_us(), self.lifetimes.lock());
        for (field, observed) in values.iter().enumerate() {
            let lifetimes = lifetimes.entry((row, field)).or_default();
            if let Some(value) = observed {
                lifetimes.entry(*value).or_insert(Lifetime { seen_us: end_us, gone_us: None });
            }
            for (value, lifetime) in
                lifetimes.iter_mut().filter(|(_, each)| each.seen_us < start_us)
            {
                if Some(*value) != *observed {
                    lifetime.gone_us.get_or_insert(end_us);
                } else if let Some(gone_us) = lifetime.gone_us.filter(|gone_us| *gone_us < start_us)
                {
                    let message = format!(
                        "value {value} of row {row} was gone at {gone_us} us, and returned"
                    );
                    world.failures.report(Check::History, message);
                }
            }
        }
    }

    async fn read_row(&self, client: &mut Client, row: u64) {
        let start_us = client.world.take_timestamp_us();
        let command = format!("HMGET {} 0 1 2", get_row_key(row));
        let (reply, world) = (client.send_command(0, &command).await, &client.world);
        let position = world.record.get_hasher().hash_key(get_row_key(row).as_bytes()).position;
        match reply {
            Some(Reply::Array(values)) => {
                self.check_observation(world, row, start_us, &parse_numbers(&values))
            }
            Some(Reply::Error(error))
                if error.starts_with("CORRUPT")
                    && !world.damage_oracle.allows_corrupt_in(
                        world,
                        &[position..=position],
                        start_us,
                    ) =>
            {
                world.failures.report(Check::Reply, format!("{command} got {error}"));
            }
            _ => {}
        }
    }

    async fn change_row(&self, client: &mut Client, model: &mut RowModel) {
        let (world, row) = (client.world.clone(), self.current_row.load(Ordering::Relaxed));
        let (key, change) = (get_row_key(row), Change::draw(&mut client.random, &world));
        // A change to one of several long values is logged as an edit.
        let width = world.parameters.max_padding_bytes.min(300) as usize;
        let (write, read) = (change.encode_command(&key, width), format!("HMGET {key} 0 1 2"));
        let commands = ["MULTI", "TIME", &write, &read, "EXEC"].map(String::from);
        let Some(process) = client.choose_process(0) else { return };
        let start_us = world.take_timestamp_us();
        let Some(replies) = client.send_commands(&process, &commands).await else { return };
        let reply = replies.get(commands.len() - 1).map(|(reply, _)| reply);
        tracing::info!(process = process.id, write, ?reply);
        match reply {
            Some(Reply::Array(results)) => {
                let [Reply::Array(time), _, Reply::Array(values)] = &results[..] else {
                    return world.failures.report(Check::Reply, format!("{write} got {results:?}"));
                };
                let time: Vec<_> = parse_numbers(time).into_iter().flatten().collect();
                model.apply_change(change, time[0] * 1000 + time[1] / 1000);
                let values = parse_numbers(values);
                if values != model.fields.map(|field| Some(field?.value)) {
                    world
                        .failures
                        .report(Check::History, format!("{write} got {results:?}, not {model:?}"));
                }
                record_probe("simulation.expiry_checked");
                self.check_observation(&world, row, start_us, &values);
            }
            // The read also updates the client's route.
            Some(Reply::Error(error)) if !error.starts_with("INDETERMINATE") => {
                self.read_row(client, row).await
            }
            _ => {
                *model = RowModel::default();
                self.current_row.fetch_add(1, Ordering::Relaxed);
            }
        }
    }
}

/// Runs the writer and the reader until `stop` is cancelled.
pub async fn run_expiry_clients(world: Arc<World>, stop: CancellationToken) {
    let rows = Rows::default();
    let run_writer = async {
        let (mut client, mut model) = (Client::new(&world), RowModel::default());
        loop {
            rows.change_row(&mut client, &mut model).await;
            sleep(client.random.draw_duration(1, 200)).await;
        }
    };
    let run_reader = async {
        let mut client = Client::new(&world);
        client.may_read_replicas = true;
        loop {
            let age = u64::from(client.random.draw_flag(0.2));
            rows.read_row(
                &mut client,
                rows.current_row.load(Ordering::Relaxed).saturating_sub(age),
            )
            .await;
            sleep(client.random.draw_duration(5, 100)).await;
        }
    };
    stop.run_until_cancelled(futures::future::join(run_writer, run_reader)).await;
}
