//! The four ways in which commands express an expiry time.

use crate::table::CommandId;

/// The reply for an absent key or field.
pub(crate) const ABSENT: i64 = -2;
/// The reply for a key or field without an expiry time.
pub(crate) const NO_EXPIRY: i64 = -1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TimeFormat {
    RelativeSeconds,
    RelativeMilliseconds,
    UnixSeconds,
    UnixMilliseconds,
}

impl TimeFormat {
    /// Returns the format of the time argument or reply of a command that has one.
    pub fn from_command(id: CommandId) -> Self {
        use CommandId::*;
        match id {
            SetEx | Expire | Ttl | HExpire | HTtl => Self::RelativeSeconds,
            PSetEx | PExpire | PTtl | HPExpire | HPTtl => Self::RelativeMilliseconds,
            ExpireAt | ExpireTime | HExpireAt | HExpireTime => Self::UnixSeconds,
            PExpireAt | PExpireTime | HPExpireAt | HPExpireTime => Self::UnixMilliseconds,
            _ => unreachable!("{id:?} has no time argument or reply"),
        }
    }

    pub fn is_relative(self) -> bool {
        matches!(self, Self::RelativeSeconds | Self::RelativeMilliseconds)
    }

    /// Returns the unit and the origin in milliseconds.
    fn get_scale(self, now_ms: u64) -> (u64, u64) {
        match self {
            Self::RelativeSeconds => (1000, now_ms),
            Self::RelativeMilliseconds => (1, now_ms),
            Self::UnixSeconds => (1000, 0),
            Self::UnixMilliseconds => (1, 0),
        }
    }

    /// Returns `None` if the result overflows an `i64`. A time before 1970 becomes 0.
    pub fn convert_to_unix_ms(self, time: i64, now_ms: u64) -> Option<u64> {
        let (unit_ms, origin_ms) = self.get_scale(now_ms);
        let time_ms = time.checked_mul(unit_ms as i64)?.checked_add_unsigned(origin_ms)?;
        Some(time_ms.max(0) as u64)
    }

    /// Returns the reply for an expiry time, rounded to the nearest unit.
    pub fn convert_to_reply(self, expiry_ms: Option<u64>, now_ms: u64) -> i64 {
        let (unit_ms, origin_ms) = self.get_scale(now_ms);
        expiry_ms.map_or(NO_EXPIRY, |expiry_ms| {
            ((expiry_ms.saturating_sub(origin_ms) + unit_ms / 2) / unit_ms) as i64
        })
    }
}
