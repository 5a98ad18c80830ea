//! The arguments and the reply header of `SCAN`, and of the commands that scan one key.

use tierkv_format::RecordRef;

use crate::arguments::Arguments;
use crate::data::keys::get_type_name;
use crate::data::options::Keyword;
use crate::error::{CommandError, CommandResult};
use crate::glob::GlobPattern;
use crate::number::parse_integer_argument;
use crate::reply::ReplyWriter;
use crate::table::CommandId;

/// Larger than Valkey's 10, because each page of a cold hash or collection reads the whole record.
pub(crate) const DEFAULT_ROW_SCAN_COUNT: usize = 1000;
/// Valkey's type names. Those that tierkv does not store are valid filters that match nothing.
const TYPE_NAMES: [&str; 6] = ["string", "hash", "list", "set", "zset", "stream"];

/// The cursor and options of a scan.
#[derive(Clone, Default)]
pub struct ScanOptions {
    pub cursor: u64,
    /// At least 1.
    pub count: Option<usize>,
    pattern: Option<GlobPattern>,
    type_name: Option<&'static str>,
    pub(crate) omits_values: bool,
}

impl ScanOptions {
    /// Parses a `SCAN` request that [`crate::resolve_command`] accepted.
    pub fn parse(arguments: Arguments<'_>) -> Result<Self, CommandError> {
        Self::parse_options(parse_cursor(arguments.get(1))?, arguments.skip(2), CommandId::Scan)
    }

    /// Returns the options with which `KEYS` scans.
    pub fn from_pattern(pattern: &[u8]) -> Result<Self, CommandError> {
        Ok(Self { pattern: Some(GlobPattern::compile(pattern)?), ..Self::default() })
    }

    pub(crate) fn parse_options(
        cursor: u64,
        arguments: Arguments<'_>,
        id: CommandId,
    ) -> CommandResult<Self> {
        let mut options = Self { cursor, ..Self::default() };
        let mut arguments = arguments.iter();
        while let Some(option) = arguments.next() {
            let mut take_operand = || arguments.next().ok_or(CommandError::Syntax);
            match Keyword::new(option).as_bytes() {
                b"count" => {
                    let count = usize::try_from(parse_integer_argument(take_operand()?)?).ok();
                    options.count =
                        Some(count.filter(|count| *count > 0).ok_or(CommandError::Syntax)?);
                }
                b"match" => options.pattern = Some(GlobPattern::compile(take_operand()?)?),
                b"type" if id == CommandId::Scan => {
                    options.type_name = Some(parse_type_name(take_operand()?)?)
                }
                b"novalues" if id == CommandId::HScan => options.omits_values = true,
                b"noscores" if id == CommandId::ZScan => options.omits_values = true,
                b"novalues" => {
                    return Err(CommandError::Other("NOVALUES option can only be used in HSCAN"));
                }
                b"noscores" => {
                    return Err(CommandError::Other("NOSCORES option can only be used in ZSCAN"));
                }
                _ => return Err(CommandError::Syntax),
            }
        }
        Ok(options)
    }

    /// Returns whether `record` is a value that passes the `MATCH` and `TYPE` filters.
    /// The caller must report a `Damaged` record as an error.
    pub fn matches_record(&self, record: RecordRef<'_>) -> bool {
        record.get_kind().is_value()
            && self.type_name.is_none_or(|name| name == get_type_name(Some(record)))
            && self.matches_name(record.get_key().bytes)
    }

    /// Returns whether a key or field passes the `MATCH` filter.
    pub fn matches_name(&self, name: &[u8]) -> bool {
        self.pattern.as_ref().is_none_or(|pattern| pattern.matches(name))
    }
}

pub(crate) fn parse_cursor(text: &[u8]) -> CommandResult<u64> {
    let cursor = str::from_utf8(text.trim_ascii_start()).ok().and_then(|text| text.parse().ok());
    cursor.ok_or(CommandError::Other("invalid cursor"))
}

fn parse_type_name(text: &[u8]) -> CommandResult<&'static str> {
    let name = TYPE_NAMES.into_iter().find(|name| text.eq_ignore_ascii_case(name.as_bytes()));
    name.ok_or(CommandError::UnknownType)
}

/// Starts a reply; the caller then writes `element_count` bulk strings.
pub fn write_scan_header(writer: &mut ReplyWriter<'_>, cursor: u64, element_count: usize) {
    writer.write_array_header(2);
    writer.write_bulk(itoa::Buffer::new().format(cursor).as_bytes());
    writer.write_array_header(element_count);
}
