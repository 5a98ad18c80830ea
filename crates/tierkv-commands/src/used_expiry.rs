//! Finds the expiry times on which the result of a command depends.

use tierkv_format::hash::HashView;
use tierkv_format::{FormatError, RecordRef};

use crate::arguments::Arguments;
use crate::command::Command;
use crate::table::CommandId;

/// How many fields are searched for the one that keeps a hash alive longest.
const MAX_SEARCHED_FIELD_COUNT: usize = 512;

impl Command {
    /// Returns a time through which no expiry in `record` changes the command's reply or effect,
    /// or `None` if none ever does.
    #[inline]
    pub fn get_used_expiry_ms(
        &self,
        arguments: Arguments<'_>,
        record: RecordRef<'_>,
    ) -> Option<u64> {
        let expiry = record.get_expiry();
        let field_ms =
            expiry.earliest_field_ms.map(|earliest_ms| match self.uses_only_named_fields() {
                true => find_field_expiry_ms(record, arguments.skip(2)).unwrap_or(earliest_ms),
                false => earliest_ms,
            });
        expiry.key_ms.into_iter().chain(field_ms).min().filter(|time_ms| *time_ms < u64::MAX)
    }

    /// Returns whether the fields that are not among the arguments only decide whether the key exists.
    fn uses_only_named_fields(&self) -> bool {
        use CommandId::*;
        matches!(self.id, HGet | HMGet | HSet | HMSet | HSetNx | HSetEx | HGetEx | HGetDel | HDel)
            || matches!(self.id, HIncrBy | HIncrByFloat | Del | Unlink)
            || matches!(self.id, HExpire | HPExpire | HExpireAt | HPExpireAt | HPersist)
            || matches!(self.id, Expire | PExpire | ExpireAt | PExpireAt | Persist)
    }
}

/// Returns a time through which the hash `record` keeps a field, and all those that `names` names.
fn find_field_expiry_ms(record: RecordRef<'_>, names: Arguments<'_>) -> Result<u64, FormatError> {
    let (hash, mut time_ms) = (HashView::from_record(record)?, 0);
    for entry in hash.iter().take(MAX_SEARCHED_FIELD_COUNT) {
        time_ms = time_ms.max(entry?.expiry_ms.unwrap_or(u64::MAX));
        if time_ms == u64::MAX {
            break;
        }
    }
    for name in names.iter() {
        let expiry_ms = hash.get_entry(name)?.and_then(|entry| entry.expiry_ms);
        time_ms = time_ms.min(expiry_ms.unwrap_or(u64::MAX));
    }
    Ok(time_ms)
}
