//! The optional first line of a script: `#!lua flags=no-writes`.

use tierkv_commands::CommandError;

/// Returns the code of `text`, and whether its shebang allows writes. An error is the reply.
pub(crate) fn parse_shebang(text: &[u8]) -> Result<(&[u8], Option<bool>), String> {
    let Some(text) = text.strip_prefix(b"#!") else { return Ok((text, None)) };
    let length = memchr::memchr(b'\n', text).ok_or("ERR Invalid script shebang")?;
    let (line, code) = text.split_at(length);
    let mut words = line.split(u8::is_ascii_whitespace);
    let (engine, quote) = (words.next().unwrap_or_default(), CommandError::quote_name);
    if !engine.eq_ignore_ascii_case(b"lua") {
        return Err(format!("ERR Could not find scripting engine '{}'", quote(engine)));
    }
    let mut allows_writes = true;
    for option in words.filter(|word| !word.is_empty()) {
        let flags = (option.strip_prefix(b"flags="))
            .ok_or_else(|| format!("ERR Unknown lua shebang option: {}", quote(option)))?;
        for flag in flags.split(|byte| *byte == b',') {
            match flag {
                b"no-writes" => allows_writes = false,
                b"" | b"allow-oom" | b"allow-stale" | b"no-cluster" | b"allow-cross-slot-keys" => {}
                _ => return Err(format!("ERR Unexpected flag in script shebang: {}", quote(flag))),
            }
        }
    }
    Ok((code, Some(allows_writes)))
}
