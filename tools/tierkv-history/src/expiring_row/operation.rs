//! The commands of a row's history, and their random choice.

use super::{FIELD_COUNT, Role};
use crate::row_search::ModelOperation;

/// About two commits, so that data often expires while a write to it is queued.
const MAX_TTL_MS: u64 = 250;

/// Each `expiry_ms` is a time of the history's clock. `None` removes the TTL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowOperation {
    ReadRow,
    ReadField {
        field: usize,
    },
    /// `value` is positive.
    SetField {
        field: usize,
        value: i64,
        expiry_ms: Option<u64>,
    },
    IncrementField {
        field: usize,
    },
    DeleteField {
        field: usize,
    },
    SetFieldExpiry {
        field: usize,
        expiry_ms: Option<u64>,
    },
    SetKeyExpiry {
        expiry_ms: Option<u64>,
    },
    DeleteKey,
    CountFields,
    DeleteOtherFields {
        kept_field: usize,
    },
}

pub(super) fn list_other_fields(field: usize) -> [usize; FIELD_COUNT - 1] {
    std::array::from_fn(|index| (field + 1 + index) % FIELD_COUNT)
}

impl RowOperation {
    /// Returns a random pipeline to send at `now_us`. `draw` returns a random number below its argument.
    pub fn draw_pipeline(role: Role, now_us: u64, mut draw: impl FnMut(u64) -> u64) -> Vec<Self> {
        let (length, kind_count) = match role {
            Role::Reader => (1 + draw(2), 2),
            Role::Writer => (1 + draw(3), 20),
        };
        let draw_operation = |_| {
            let field = draw(FIELD_COUNT as u64) as usize;
            let expiry_ms = (draw(4) > 0).then(|| now_us / 1000 + draw(MAX_TTL_MS));
            match draw(kind_count) {
                0 => Self::ReadField { field },
                1..4 => Self::ReadRow,
                4..11 => Self::SetField { field, value: 1 + draw(1 << 30) as i64, expiry_ms },
                11..13 => Self::IncrementField { field },
                13 => Self::DeleteField { field },
                14..17 => Self::SetFieldExpiry { field, expiry_ms },
                17..19 => Self::SetKeyExpiry { expiry_ms },
                _ => Self::DeleteKey,
            }
        };
        (0..length).map(draw_operation).collect()
    }

    /// Returns the command, with spaces between its arguments. `origin_ms` is the Unix time at which
    /// the history's clock is zero.
    pub fn format_command(self, key: &str, origin_ms: u64) -> String {
        match self {
            Self::ReadRow => format!("HMGET {key} f0 f1 f2"),
            Self::ReadField { field } => format!("HGET {key} f{field}"),
            Self::SetField { field, value, expiry_ms } => {
                let option = expiry_ms.map(|time_ms| format!("PXAT {} ", origin_ms + time_ms));
                format!("HSETEX {key} {}FIELDS 1 f{field} {value}", option.unwrap_or_default())
            }
            Self::IncrementField { field } => format!("HINCRBY {key} f{field} 1"),
            Self::DeleteField { field } => format!("HDEL {key} f{field}"),
            Self::SetFieldExpiry { field, expiry_ms: Some(time_ms) } => {
                format!("HPEXPIREAT {key} {} FIELDS 1 f{field}", origin_ms + time_ms)
            }
            Self::SetFieldExpiry { field, .. } => format!("HPERSIST {key} FIELDS 1 f{field}"),
            Self::SetKeyExpiry { expiry_ms: Some(time_ms) } => {
                format!("PEXPIREAT {key} {}", origin_ms + time_ms)
            }
            Self::SetKeyExpiry { .. } => format!("PERSIST {key}"),
            Self::DeleteKey => format!("DEL {key}"),
            Self::CountFields => format!("HLEN {key}"),
            Self::DeleteOtherFields { kept_field } => {
                let [first, second] = list_other_fields(kept_field);
                format!("HDEL {key} f{first} f{second}")
            }
        }
    }

    /// Returns `None` for an operation on several fields.
    pub fn get_field(self) -> Option<usize> {
        match self {
            Self::ReadField { field }
            | Self::SetField { field, .. }
            | Self::IncrementField { field }
            | Self::DeleteField { field }
            | Self::SetFieldExpiry { field, .. } => Some(field),
            _ => None,
        }
    }

    /// Returns the closest operation on a split row whose keys start with `prefix`, and its command.
    pub fn convert_for_split_row(
        self,
        prefix: &str,
        origin_ms: u64,
        draw: impl FnOnce(u64) -> u64,
    ) -> (Self, String) {
        match self.get_field() {
            Some(field) => (self, self.format_command(&format!("{prefix}.{field}"), origin_ms)),
            None if self.is_read() => {
                (Self::CountFields, format!("EXISTS {prefix}.0 {prefix}.1 {prefix}.2"))
            }
            None => {
                let kept_field = draw(FIELD_COUNT as u64) as usize;
                let [first, second] = list_other_fields(kept_field);
                (
                    Self::DeleteOtherFields { kept_field },
                    format!("DEL {prefix}.{first} {prefix}.{second}"),
                )
            }
        }
    }

    pub(super) fn get_expiry_mut(&mut self) -> Option<&mut u64> {
        match self {
            Self::SetField { expiry_ms, .. }
            | Self::SetFieldExpiry { expiry_ms, .. }
            | Self::SetKeyExpiry { expiry_ms } => expiry_ms.as_mut(),
            _ => None,
        }
    }
}

impl ModelOperation for RowOperation {
    fn is_read(&self) -> bool {
        matches!(self, Self::ReadRow | Self::ReadField { .. } | Self::CountFields)
    }

    fn list_expiry_times(&self) -> impl Iterator<Item = u64> {
        let mut operation = *self;
        operation.get_expiry_mut().copied().into_iter()
    }
}
