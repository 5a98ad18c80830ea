//! The data commands. Each checks its arguments in Valkey's order, so that a
//! request with several faults gets the same error.

pub(crate) mod bit_fields;
pub(crate) mod bits;
pub(crate) mod collections;
pub(crate) mod counters;
pub(crate) mod field_expiry;
pub(crate) mod hash_reads;
pub(crate) mod hash_writes;
pub(crate) mod hyperloglog;
pub(crate) mod import;
pub(crate) mod key_copies;
pub(crate) mod keys;
pub(crate) mod options;
pub(crate) mod random_fields;
pub(crate) mod strings;
pub(crate) mod time;

use tierkv_format::hash::{HashEditor, HashView};
use tierkv_format::paged::ValueUpdate;
use tierkv_format::record::{MAX_VALUE_BYTES, RecordPatch};
use tierkv_format::string_editor::StringEditor;
use tierkv_format::{Expiry, Record, RecordKind, RecordRef};

use crate::arguments::Arguments;
use crate::command::Command;
use crate::error::{CommandError, CommandResult};
use crate::keyspace::Keyspace;

/// A shorter record is copied faster than it is patched.
const MIN_PATCHED_BYTES: usize = 1 << 10;
/// Bounds the time for which a command that combines strings occupies its thread.
const MAX_INPUT_BYTES: usize = 512 << 20;

/// Refuses a record that holds no user value. The engine filters these, so this is a second guard.
#[inline]
pub(crate) fn check_record(record: RecordRef<'_>) -> CommandResult {
    match record.get_kind() {
        kind if kind.is_value() => Ok(()),
        RecordKind::Damaged => Err(CommandError::DamagedRecord),
        _ => Err(CommandError::Other("the record holds no user value")),
    }
}

#[inline]
fn check_kind(
    record: Option<RecordRef<'_>>,
    kind: RecordKind,
) -> CommandResult<Option<RecordRef<'_>>> {
    match record {
        Some(record) if record.get_kind() != kind => Err(CommandError::WrongType),
        _ => Ok(record),
    }
}

#[inline]
fn get_string(record: Option<RecordRef<'_>>) -> CommandResult<Option<&[u8]>> {
    Ok(check_kind(record, RecordKind::String)?.map(RecordRef::get_value))
}

/// An absent key reads as a hash without fields.
#[inline(always)]
fn get_hash(record: Option<RecordRef<'_>>) -> CommandResult<HashView<'_>> {
    match check_kind(record, RecordKind::Hash)? {
        Some(record) => Ok(HashView::from_record(record)?),
        None => Ok(HashView::default()),
    }
}

fn check_string_length(length: usize) -> CommandResult {
    if length > MAX_VALUE_BYTES { Err(CommandError::StringTooLarge) } else { Ok(()) }
}

fn check_input_length(length: usize) -> CommandResult {
    if length > MAX_INPUT_BYTES { Err(CommandError::TooManyBytes(MAX_INPUT_BYTES)) } else { Ok(()) }
}

/// The state of a key before a write.
struct OldValue(Option<Record>);

impl OldValue {
    fn view(&self) -> Option<RecordRef<'_>> {
        self.0.as_ref().map(Record::view)
    }

    fn is_present(&self) -> bool {
        self.0.is_some()
    }

    fn get_string(&self) -> CommandResult<Option<&[u8]>> {
        get_string(self.view())
    }

    fn get_hash(&self) -> CommandResult<HashView<'_>> {
        get_hash(self.view())
    }

    fn get_expiry_ms(&self) -> Option<u64> {
        self.view()?.get_expiry_ms()
    }
}

/// One write command in progress. Methods without a key parameter act on argument 1.
pub(crate) struct WriteContext<'a> {
    pub command: &'a Command,
    pub arguments: Arguments<'a>,
    pub keyspace: &'a mut dyn Keyspace,
    pub now_ms: u64,
}

impl WriteContext<'_> {
    fn load_key(&mut self, key: &[u8]) -> CommandResult<OldValue> {
        let old = OldValue(self.keyspace.get_for_command(key, self.command, self.arguments));
        old.view().map_or(Ok(()), check_record)?;
        Ok(old)
    }

    fn load_keys(&mut self, keys: Arguments<'_>) -> CommandResult<Vec<OldValue>> {
        keys.iter().map(|key| self.load_key(key)).collect()
    }

    fn load_old_value(&mut self) -> CommandResult<OldValue> {
        self.load_key(self.arguments.get(1))
    }

    /// Call it where a write has no effect on `old`. On an absent key, it has no result to keep.
    fn keep_value(&mut self, key: &[u8], old: &OldValue) {
        if old.is_present() {
            self.keyspace.record_unchanged_write(key);
        }
    }

    fn delete_key(&mut self) {
        self.keyspace.delete(self.arguments.get(1));
    }

    /// An older copy may hold a key that is absent here, so its deletion must be recorded too.
    fn delete_absent_key(&mut self) {
        self.keyspace.record_key_deletion(self.arguments.get(1));
    }

    fn record_field_deletions<'f>(&mut self, fields: impl IntoIterator<Item = &'f [u8]>) {
        let key = self.arguments.get(1);
        fields.into_iter().for_each(|field| self.keyspace.record_field_deletion(key, field));
    }

    /// Returns whether setting `expiry_ms` deletes a key or field.
    fn is_elapsed(&self, expiry_ms: Option<u64>) -> bool {
        expiry_ms.is_some_and(|expiry_ms| expiry_ms <= self.now_ms)
    }

    /// Stores the key, or deletes it if its expiry time is not in the future.
    fn store_with_new_expiry(&mut self, kind: RecordKind, expiry: Expiry, value: &[u8]) {
        if self.is_elapsed(expiry.key_ms) {
            self.delete_key();
        } else {
            self.keyspace.put(self.arguments.get(1), kind, expiry, value);
        }
    }

    fn store_string(&mut self, value: &[u8], key_ms: Option<u64>) -> CommandResult {
        check_string_length(value.len())?;
        self.store_with_new_expiry(RecordKind::String, Expiry { key_ms, ..Expiry::NEVER }, value);
        Ok(())
    }

    /// Keeps the expiry time, also in its last millisecond, when the key is still readable.
    fn update_string(&mut self, old: &OldValue, value: &[u8]) -> CommandResult {
        check_string_length(value.len())?;
        let expiry = Expiry { key_ms: old.get_expiry_ms(), ..Expiry::NEVER };
        self.keyspace.put(self.arguments.get(1), RecordKind::String, expiry, value);
        Ok(())
    }

    /// Like [`Self::update_string`], for an `editor` of `old`. Without a change, it writes nothing.
    fn edit_string(&mut self, old: &OldValue, editor: &mut StringEditor<'_>) -> CommandResult {
        if editor.has_changes() {
            match editor.create_patch() {
                Some(patch) => self.keyspace.patch_record(self.arguments.get(1), patch),
                None => self.update_string(old, editor.get_value())?,
            }
            // Edits of strings belong to the same stored feature as collections.
            if old.is_present() && self.keyspace.allows_collections() {
                self.keyspace.record_edit(self.arguments.get(1), Some(editor));
            }
        } else {
            self.keep_value(self.arguments.get(1), old);
        }
        Ok(())
    }

    /// Stores the edited hash with the key's expiry time, or deletes the key if no field remains.
    fn update_hash(&mut self, old: &OldValue, mut editor: HashEditor<'_>) -> CommandResult {
        let key = self.arguments.get(1);
        if !self.keyspace.admit_change(key, old.view()) {
            return Ok(());
        }
        // Building pages costs more than one copy, so it pays off only for a hash that changes often.
        if editor.is_wide() && !self.keyspace.is_recently_written(key) {
            editor.disable_paging();
        }
        let update = editor.create_update()?;
        if matches!(update, ValueUpdate::Removed) && !old.is_present() {
            return Ok(());
        }
        self.keyspace.apply_update(
            key,
            RecordKind::Hash,
            old.get_expiry_ms(),
            update,
            Some(&editor),
        )
    }

    /// Replaces the expiry time of an existing key.
    fn update_expiry(&mut self, record: RecordRef<'_>, key_ms: Option<u64>) {
        let key = self.arguments.get(1);
        match key_ms.filter(|_| record.get_expiry_ms().is_some()) {
            _ if self.is_elapsed(key_ms) => return self.delete_key(),
            _ if !self.keyspace.admit_change(key, Some(record)) => return,
            Some(key_ms) if record.get_length() > MIN_PATCHED_BYTES => {
                self.keyspace.patch_record(key, RecordPatch::KeyExpiry(key_ms));
            }
            _ => self.keyspace.put_copy(key, Expiry { key_ms, ..record.get_expiry() }, record),
        }
        self.keyspace.record_edit(key, None);
    }

    /// Converts a time argument to Unix milliseconds, refusing an argument below `minimum`.
    /// A time before 1970 becomes 0.
    fn parse_time(
        &mut self,
        text: &[u8],
        format: time::TimeFormat,
        minimum: i64,
    ) -> CommandResult<u64> {
        let argument = Some(crate::number::parse_integer_argument(text)?)
            .filter(|argument| *argument >= minimum);
        let time_ms =
            argument.and_then(|argument| format.convert_to_unix_ms(argument, self.now_ms));
        let time_ms = time_ms.ok_or(CommandError::InvalidExpireTime(self.command.name))?;
        Ok(self.keyspace.resolve_expiry_ms(time_ms, format.is_relative()))
    }

    /// Returns the time of an `EX`, `PX`, `EXAT` or `PXAT` option, if there is one.
    fn parse_expiry_option(
        &mut self,
        option: options::ExpiryOption<'_>,
        minimum: i64,
    ) -> CommandResult<Option<u64>> {
        match option {
            options::ExpiryOption::Time(format, text) => {
                self.parse_time(text, format, minimum).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Checks that the arguments from index `start` form pairs.
    fn check_pairs(&self, start: usize) -> CommandResult {
        let is_even = self.arguments.skip(start).len().is_multiple_of(2);
        if is_even { Ok(()) } else { Err(CommandError::WrongArity(self.command.name)) }
    }
}
