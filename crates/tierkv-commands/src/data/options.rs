//! The option syntax that the `SET` and `EXPIRE` families share.

use super::time::TimeFormat;
use crate::arguments::Arguments;
use crate::error::{CommandError, CommandResult};
use crate::table::CommandId;

/// An option name in lower case, without an allocation. A longer text than any option is empty.
pub(crate) struct Keyword {
    bytes: [u8; 16],
    length: usize,
}

impl Keyword {
    pub fn new(text: &[u8]) -> Self {
        let mut bytes = [0; 16];
        let length = if text.len() <= bytes.len() { text.len() } else { 0 };
        bytes[..length].copy_from_slice(&text[..length]);
        bytes.make_ascii_lowercase();
        Self { bytes, length }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Condition<'a> {
    #[default]
    Always,
    IfAbsent,
    IfPresent,
    IfEqual(&'a [u8]),
}

impl Condition<'_> {
    /// Checks existence only: `IfEqual` also needs a comparison of the value.
    pub fn accepts_presence(self, is_present: bool) -> bool {
        self == Self::Always || is_present != (self == Self::IfAbsent)
    }

    /// An option may be repeated, except `IFEQ`, but not combined with another condition.
    fn combine(&mut self, next: Self) -> CommandResult {
        if *self != Self::Always && (*self != next || matches!(next, Self::IfEqual(_))) {
            return Err(CommandError::Syntax);
        }
        *self = next;
        Ok(())
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum ExpiryOption<'a> {
    #[default]
    Unspecified,
    Keep,
    Persist,
    /// The time is parsed later, because syntax errors take precedence.
    Time(TimeFormat, &'a [u8]),
}

impl ExpiryOption<'_> {
    /// An option may be repeated, and the last time counts, but not combined with another.
    fn combine(&mut self, next: Self) -> CommandResult {
        match (*self, next) {
            (Self::Time(format, _), Self::Time(next_format, _)) if format == next_format => {}
            (current, _) if current == Self::Unspecified || current == next => {}
            _ => return Err(CommandError::Syntax),
        }
        *self = next;
        Ok(())
    }
}

/// The options of `SET`, `GETEX`, `HSETEX` and `HGETEX`.
#[derive(Clone, Copy, Default)]
pub(crate) struct SetOptions<'a> {
    pub key_condition: Condition<'a>,
    pub field_condition: Condition<'a>,
    pub expiry: ExpiryOption<'a>,
    pub returns_old_value: bool,
}

impl<'a> SetOptions<'a> {
    /// Parses the options of a whole `SET` request.
    #[inline]
    pub fn parse_set(arguments: Arguments<'a>) -> CommandResult<Self> {
        if arguments.len() <= 3 {
            Ok(Self::default())
        } else {
            Self::parse(CommandId::Set, arguments.skip(3))
        }
    }

    pub fn parse(id: CommandId, arguments: Arguments<'a>) -> CommandResult<Self> {
        use CommandId::{GetEx, HGetEx, HSetEx, Set};
        let mut options = Self::default();
        let mut arguments = arguments.iter();
        while let Some(option) = arguments.next() {
            let mut take_operand = || arguments.next().ok_or(CommandError::Syntax);
            let mut set_time =
                |format| options.expiry.combine(ExpiryOption::Time(format, take_operand()?));
            match (Keyword::new(option).as_bytes(), id) {
                (b"ex", _) => set_time(TimeFormat::RelativeSeconds)?,
                (b"px", _) => set_time(TimeFormat::RelativeMilliseconds)?,
                (b"exat", _) => set_time(TimeFormat::UnixSeconds)?,
                (b"pxat", _) => set_time(TimeFormat::UnixMilliseconds)?,
                (b"keepttl", Set | HSetEx) => options.expiry.combine(ExpiryOption::Keep)?,
                (b"persist", GetEx | HGetEx) => options.expiry.combine(ExpiryOption::Persist)?,
                (b"nx", Set | HSetEx) => options.key_condition.combine(Condition::IfAbsent)?,
                (b"xx", Set | HSetEx) => options.key_condition.combine(Condition::IfPresent)?,
                (b"ifeq", Set) => {
                    options.key_condition.combine(Condition::IfEqual(take_operand()?))?
                }
                (b"fnx", HSetEx) => options.field_condition.combine(Condition::IfAbsent)?,
                (b"fxx", HSetEx) => options.field_condition.combine(Condition::IfPresent)?,
                (b"get", Set) => options.returns_old_value = true,
                _ => return Err(CommandError::Syntax),
            }
        }
        Ok(options)
    }

    pub fn needs_old_value(&self) -> bool {
        self.returns_old_value
            || self.key_condition != Condition::Always
            || self.expiry == ExpiryOption::Keep
    }
}

/// The `NX`, `XX`, `GT` and `LT` options of `EXPIRE` and `HEXPIRE`.
#[derive(Clone, Copy, Default)]
pub(crate) struct ExpireConditions {
    requires_no_expiry: bool,
    requires_expiry: bool,
    requires_later_time: bool,
    requires_earlier_time: bool,
}

impl ExpireConditions {
    pub fn parse(arguments: Arguments<'_>) -> CommandResult<Self> {
        let mut conditions = Self::default();
        for option in arguments.iter() {
            match Keyword::new(option).as_bytes() {
                b"nx" => conditions.requires_no_expiry = true,
                b"xx" => conditions.requires_expiry = true,
                b"gt" => conditions.requires_later_time = true,
                b"lt" => conditions.requires_earlier_time = true,
                _ => return Err(CommandError::UnsupportedOption),
            }
        }
        let Self {
            requires_no_expiry,
            requires_expiry,
            requires_later_time,
            requires_earlier_time,
        } = conditions;
        if requires_no_expiry && (requires_expiry || requires_later_time || requires_earlier_time) {
            return Err(CommandError::Other(
                "NX and XX, GT or LT options at the same time are not compatible",
            ));
        }
        if requires_later_time && requires_earlier_time {
            return Err(CommandError::Other(
                "GT and LT options at the same time are not compatible",
            ));
        }
        Ok(conditions)
    }

    /// For `GT` and `LT`, no expiry counts as later than every time.
    pub fn accepts_change(self, current_ms: Option<u64>, new_ms: u64) -> bool {
        match current_ms {
            None => !self.requires_expiry && !self.requires_later_time,
            Some(current_ms) => {
                !self.requires_no_expiry
                    && (!self.requires_later_time || new_ms > current_ms)
                    && (!self.requires_earlier_time || new_ms < current_ms)
            }
        }
    }
}
