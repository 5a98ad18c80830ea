//! What the text formats share.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

pub const MAX_ROW_BYTES: usize = 64 << 20;
pub const BUFFER_BYTES: usize = 1 << 16;
pub const NOT_UTF_8: &str = "the text is not UTF-8; save the file as UTF-8";

/// Removes a byte order mark, and decodes UTF-16 that has one.
pub fn open_text(path: &Path) -> std::io::Result<impl Read> {
    Ok(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(File::open(path)?))
}
