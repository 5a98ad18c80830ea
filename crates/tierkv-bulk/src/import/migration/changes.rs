//! The keys that change on one source node, and why their data was removed.
//!
//! The names come from the broadcast mode of client-side caching, which reports every change and
//! needs no right to replicate. The causes come from keyspace notifications.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use redis::{ConnectionLike, Value, from_redis_value};
use tierkv_commands::MirroredDeletes;

use super::reusable_connection::ReusableConnection;
use super::server::{Content, Keys, Row, RowReader};
use crate::Connection;
use crate::members::count_members;

const INVALIDATION_CHANNEL: &str = "__redis__:invalidate";
const EVENT_NAMES: [&str; 7] =
    ["del", "rename_from", "move_from", "hdel", "expired", "hexpired", "evicted"];
/// The removals of members that count as deletes, and those that do not.
const MEMBER_DELETE_EVENTS: [&str; 9] =
    ["zrem", "zremrangebylex", "zpopmin", "zpopmax", "srem", "spop", "lrem", "lpop", "rpop"];
const TRIM_EVENTS: [&str; 3] = ["zremrangebyscore", "zremrangebyrank", "ltrim"];
const EVENT_SETTING: &str = "notify-keyspace-events";
/// The flags of [`EVENT_SETTING`] that enable [`EVENT_NAMES`].
const EVENT_FLAGS: &str = "Eghxe";
/// These also enable the events of collections, without which a trim counts as a delete.
const ALL_EVENT_FLAGS: &str = "Eghxelsz";
/// A read blocks the source, so a large collection is not read again for this long per member.
const READ_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(100);
const MAX_UNTHROTTLED_MEMBER_COUNT: usize = 1000;
const LOST: &str = "the connection that reports changes was lost; if the source is healthy, \
    raise its client-output-buffer-limit for pubsub";

/// The events that have removed a key or some of its fields.
#[derive(Clone, Copy, Default, PartialEq)]
struct Events {
    is_deleted: bool,
    /// It includes the commands that have deleted members.
    field_delete_count: usize,
    is_trimmed: bool,
    is_expired: bool,
    has_expired_field: bool,
    is_evicted: bool,
}

impl Events {
    fn merge_with(self, other: Self) -> Self {
        Self {
            is_deleted: self.is_deleted || other.is_deleted,
            field_delete_count: self.field_delete_count + other.field_delete_count,
            is_trimmed: self.is_trimmed || other.is_trimmed,
            is_expired: self.is_expired || other.is_expired,
            has_expired_field: self.has_expired_field || other.has_expired_field,
            is_evicted: self.is_evicted || other.is_evicted,
        }
    }
}

/// How the import of a row treats the data that its copy loses.
pub struct Removals {
    pub deletes: MirroredDeletes,
    /// The source has evicted the key, so the removal of its earlier copy is no delete.
    pub is_evicted: bool,
    /// The key has expired and exists again, so its earlier copy must be removed first.
    pub is_recreated: bool,
    /// The row may hide a delete, so the floor must rise.
    pub is_ambiguous: bool,
}

pub struct ChangeFeed<'a> {
    connection: Connection,
    prefix: Vec<u8>,
    /// The changes that precede the next read of their keys.
    taken_changes: BTreeMap<Vec<u8>, Events>,
    later_changes: BTreeMap<Vec<u8>, Events>,
    /// The large collections that were read recently.
    next_read_times: BTreeMap<Vec<u8>, Instant>,
    /// No further round follows, so no key is deferred.
    pub is_last_round: bool,
    /// The key of the last message, if that was `hexpired`.
    field_expiry_key: Option<Vec<u8>>,
    /// Is present once the setting is known to enable the events.
    setting: Option<EventSetting<'a>>,
    has_received_delete: bool,
}

struct EventSetting<'a> {
    connection: ReusableConnection<'a>,
    /// It was empty before this feed.
    is_changed: bool,
    /// The flags on which the feed relies.
    flags: &'static str,
}

/// Empties the setting again, unless an operator has changed it or another migration depends on it.
fn restore_event_setting(connection: &mut Connection) -> Result<()> {
    let channels: Vec<String> =
        redis::cmd("PUBSUB").arg(("CHANNELS", "__keyevent@*__:move_from")).query(connection)?;
    let counts: BTreeMap<String, u64> =
        redis::cmd("PUBSUB").arg(("NUMSUB", channels)).query(connection)?;
    ensure!(counts.values().sum::<u64>() <= 1, "another client subscribes to its events");
    let flags = fetch_event_flags(connection)?.unwrap_or_default();
    if flags.len() == ALL_EVENT_FLAGS.len() && includes_flags(&flags, ALL_EVENT_FLAGS) {
        redis::cmd("CONFIG").arg(("SET", EVENT_SETTING, "")).exec(connection)?;
    }
    Ok(())
}

impl Drop for ChangeFeed<'_> {
    fn drop(&mut self) {
        if let Some(EventSetting { connection, is_changed: true, .. }) = &mut self.setting
            && let Err(error) = connection.get_connection().and_then(restore_event_setting)
        {
            eprintln!("warning: a source node's {EVENT_SETTING} was not emptied again: {error:#}");
        }
    }
}

/// Returns `None` if the source refuses CONFIG, as managed services do.
fn fetch_event_flags(connection: &mut Connection) -> Result<Option<String>> {
    match redis::cmd("CONFIG").arg(("GET", EVENT_SETTING)).query::<Vec<String>>(connection) {
        Ok(mut reply) => Ok(reply.pop()),
        Err(error) if error.code().is_some() => Ok(None),
        Err(error) => Err(error.into()),
    }
}

fn includes_flags(flags: &str, required_flags: &str) -> bool {
    required_flags.chars().all(|flag| flags.contains(flag) || (flag != 'E' && flags.contains('A')))
}

impl<'a> ChangeFeed<'a> {
    pub fn subscribe(mut connection: Connection, prefix: &str) -> Result<Self> {
        let id: u64 = redis::cmd("CLIENT").arg("ID").query(&mut connection)?;
        redis::cmd("CLIENT")
            .arg(&["TRACKING", "ON", "REDIRECT", &id.to_string(), "BCAST", "PREFIX", prefix])
            .exec(&mut connection)
            .context("the source refused CLIENT TRACKING, which needs Redis 6 or Valkey")?;
        redis::cmd("SUBSCRIBE").arg(INVALIDATION_CHANNEL).exec(&mut connection)?;
        let names = EVENT_NAMES.iter().chain(&MEMBER_DELETE_EVENTS).chain(&TRIM_EVENTS);
        let channels = Vec::from_iter(
            names.map(|name| format!("__keyevent@{}__:{name}", connection.get_db())),
        );
        connection
            .send_packed_command(&redis::cmd("SUBSCRIBE").arg(&channels).get_packed_command())?;
        let mut feed = Self {
            connection,
            prefix: prefix.into(),
            taken_changes: BTreeMap::new(),
            later_changes: BTreeMap::new(),
            next_read_times: BTreeMap::new(),
            is_last_round: false,
            field_expiry_key: None,
            setting: None,
            has_received_delete: false,
        };
        feed.receive_changes()?;
        Ok(feed)
    }

    /// Enables the events of `node`, unless that would send more of them to other subscribers.
    pub fn enable_events(
        &mut self,
        node: &str,
        mut connection: ReusableConnection<'a>,
    ) -> Result<()> {
        let Some(flags) = fetch_event_flags(connection.get_connection()?)? else {
            eprintln!(
                "{node} refused CONFIG GET. Unless its {EVENT_SETTING} includes {EVENT_FLAGS}, \
                 expired and evicted keys count as deleted."
            );
            return Ok(());
        };
        let is_changed = !includes_flags(&flags, EVENT_FLAGS);
        if is_changed {
            let advice = format!(
                "{node} does not report its deletes; run CONFIG SET {EVENT_SETTING} {flags}{EVENT_FLAGS} there"
            );
            ensure!(flags.is_empty(), advice);
            let mut command = redis::cmd("CONFIG");
            command
                .arg(("SET", EVENT_SETTING, ALL_EVENT_FLAGS))
                .exec(connection.get_connection()?)
                .context(advice)?;
            eprintln!("Set {EVENT_SETTING} to {ALL_EVENT_FLAGS} on {node} until the copy ends.");
        }
        let has_all_flags = is_changed || includes_flags(&flags, ALL_EVENT_FLAGS);
        let flags = if has_all_flags { ALL_EVENT_FLAGS } else { EVENT_FLAGS };
        self.setting = Some(EventSetting { connection, is_changed, flags });
        Ok(())
    }

    /// Fails if the events were disabled after [`Self::enable_events`].
    pub fn check_events(&mut self) -> Result<()> {
        let Some(setting) = &mut self.setting else { return Ok(()) };
        ensure!(
            fetch_event_flags(setting.connection.get_connection()?)?
                .is_some_and(|flags| includes_flags(&flags, setting.flags)),
            "its {EVENT_SETTING} no longer includes {}",
            setting.flags
        );
        Ok(())
    }

    /// Returns the key of every change that the source acknowledged before this call, unless an
    /// earlier call has returned it since. The source bounds their number: it closes a connection
    /// that falls behind. Before the last round, it defers the members of a large collection that was
    /// read recently.
    pub fn take_changed_keys(&mut self) -> Result<Keys> {
        self.receive_changes()?;
        self.taken_changes = std::mem::take(&mut self.later_changes);
        let now = Instant::now();
        self.next_read_times.retain(|_, time| *time > now && !self.is_last_round);
        for key in self.next_read_times.keys() {
            if self.taken_changes.get(key).is_some_and(|events| !events.is_deleted) {
                self.later_changes.extend(self.taken_changes.remove_entry(key));
            }
        }
        Ok(self.taken_changes.keys().cloned().collect())
    }

    /// Reads `keys`, which belong to the last [`Self::take_changed_keys`], and classifies the removals
    /// that each row shows. It omits a row whose read may precede one of its removals, because that
    /// could be neither confirmed nor counted later; the next round has the key and its events again.
    pub fn read_rows(
        &mut self,
        keys: &Keys,
        reader: &mut RowReader<'_>,
    ) -> Result<Vec<(Vec<u8>, Row, Removals)>> {
        self.receive_changes()?;
        for key in keys {
            if let Some(later) = self.later_changes.remove(key) {
                let taken = self.taken_changes.entry(key.clone()).or_default();
                *taken = taken.merge_with(later);
            }
        }
        let mut rows = Vec::with_capacity(keys.len());
        reader.read_rows(keys, |key, row| {
            if let Content::Collection(kind, value) = &row.content
                && let member_count = count_members(*kind, value)
                && member_count > MAX_UNTHROTTLED_MEMBER_COUNT
            {
                let interval = READ_INTERVAL_PER_MEMBER * member_count as u32;
                self.next_read_times.insert(key.to_vec(), row.reply_time + interval);
            }
            rows.push((key.to_vec(), row));
            Ok(())
        })?;
        self.receive_changes()?;
        let add_removals = |(key, row): (Vec<u8>, Row)| {
            let removals = self.take_removals(&key, &row.content)?;
            Some((key, row, removals))
        };
        Ok(rows.into_iter().filter_map(add_removals).collect())
    }

    /// Returns `None` if it defers `key` to the next round.
    fn take_removals(&mut self, key: &[u8], content: &Content) -> Option<Removals> {
        let (is_absent, is_collection) =
            (*content == Content::Absent, matches!(content, Content::Collection(..)));
        let has_member_events =
            self.setting.as_ref().is_some_and(|setting| setting.flags == ALL_EVENT_FLAGS);
        let (taken, later) = (self.taken_changes.get(key), self.later_changes.get_mut(key));
        let is_changed = taken.is_some() || later.is_some();
        let mut events = taken.copied().unwrap_or_default();
        if let Some(later) = later.filter(|later| **later != Events::default()) {
            events = events.merge_with(*later);
            if !self.is_last_round {
                *later = events;
                return None;
            }
        }
        // Tracking also reports the keys of other databases, and can follow the event of its change.
        let may_lack_events = self.setting.is_none() && !self.has_received_delete;
        let deletes = match events {
            Events { is_deleted: true, .. } => MirroredDeletes::Key,
            // Valkey also reports an expiry time in the past as an expiry, and that is a delete.
            Events { is_expired: true, field_delete_count: 0, .. }
            | Events { has_expired_field: true, field_delete_count: 0, .. } => {
                MirroredDeletes::LastingData
            }
            Events { field_delete_count: 0, .. } if is_collection && has_member_events => {
                MirroredDeletes::Nothing
            }
            // The copy also loses the expired fields or trimmed members, so the deleted one is unknown.
            Events { has_expired_field: true, .. }
            | Events { is_trimmed: true, field_delete_count: 1.., .. } => MirroredDeletes::Key,
            Events { is_evicted: false, .. } if may_lack_events && is_changed && is_absent => {
                MirroredDeletes::Key
            }
            _ => MirroredDeletes::AllData { min_field_count: events.field_delete_count },
        };
        // An expiry event can stand for a time in the past, and `hdel` for any number of fields.
        let is_ambiguous = !events.is_deleted
            && (events.is_expired
                || events.has_expired_field
                || events.field_delete_count > 0
                || (is_changed && self.setting.is_none())
                || (is_changed && is_collection && !has_member_events));
        let is_recreated = events.is_expired && !is_absent;
        Some(Removals { deletes, is_evicted: events.is_evicted, is_recreated, is_ambiguous })
    }

    fn receive_changes(&mut self) -> Result<()> {
        let ping = redis::cmd("PING").get_packed_command();
        self.connection.send_packed_command(&ping).context(LOST)?;
        loop {
            let parts: Vec<Value> = match self.connection.recv_response().context(LOST)? {
                Value::ServerError(error) if error.code() == "NOPERM" => bail!(
                    "the source refused SUBSCRIBE or PING; allow this user both, and the channels __keyevent@*"
                ),
                message => from_redis_value(message.extract_error()?)?,
            };
            match <[Value; 3]>::try_from(parts) {
                Err(parts) if parts.len() == 2 => return Ok(()),
                Err(parts) => {
                    bail!("the source sent a message of {} parts; expected 2 or 3", parts.len())
                }
                Ok([_, _, Value::Nil]) => bail!("the source was flushed or reloaded"),
                // It confirms a subscription.
                Ok([_, _, Value::Int(_)]) => {}
                Ok([_, channel, payload]) => {
                    self.add_message(&from_redis_value::<String>(channel)?, payload)?
                }
            }
        }
    }

    fn add_message(&mut self, channel: &str, payload: Value) -> Result<()> {
        let field_expiry_key = self.field_expiry_key.take();
        if channel == INVALIDATION_CHANNEL {
            for key in from_redis_value::<Vec<Vec<u8>>>(payload)? {
                self.later_changes.entry(key).or_default();
            }
            return Ok(());
        }
        let (name, key) = (channel.rsplit(':').next(), from_redis_value::<Vec<u8>>(payload)?);
        self.has_received_delete |= name == Some("del");
        if !key.starts_with(&self.prefix) {
            return Ok(());
        }
        let events = self.later_changes.entry(key.clone()).or_default();
        match name {
            Some("hdel") => events.field_delete_count += 1,
            Some(name) if MEMBER_DELETE_EVENTS.contains(&name) => events.field_delete_count += 1,
            Some(name) if TRIM_EVENTS.contains(&name) => events.is_trimmed = true,
            Some("expired") => events.is_expired = true,
            Some("hexpired") => {
                (events.has_expired_field, self.field_expiry_key) = (true, Some(key))
            }
            Some("evicted") => events.is_evicted = true,
            // The expiry of the last field removes the key. A DEL of the other fields has the same
            // events, and counts because their copy lasts.
            Some("del") if field_expiry_key == Some(key) => events.is_expired = true,
            _ => events.is_deleted = true,
        }
        Ok(())
    }
}
