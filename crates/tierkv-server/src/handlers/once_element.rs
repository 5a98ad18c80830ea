//! Gives the `ONCE` of a transaction an element in the reply of `EXEC`, for the libraries that need one for
//! each queued command. The entry node adds it, so request records and forwarded requests do not depend on it.

use super::Session;
use super::library::Library;

impl Session {
    /// Programs with other libraries, and the Python package, rely on the reply without that element.
    pub(super) fn needs_once_element(&self) -> bool {
        let library = self.watch_guard.library;
        library == Library::Glide || (library == Library::RedisPy && self.is_watch_required())
    }
}

/// Returns `reply` with `OK` as its first element, unless it is an error or nil.
pub(crate) fn add_once_element(reply: &[u8]) -> Vec<u8> {
    let split_array = || {
        let (header, elements) = reply.split_at(reply.iter().position(|byte| *byte == b'\n')? + 1);
        let count = std::str::from_utf8(header.strip_prefix(b"*")?).ok()?;
        Some((count.trim_end().parse::<usize>().ok()?, elements))
    };
    match split_array() {
        Some((count, elements)) => {
            [format!("*{}\r\n+OK\r\n", count + 1).as_bytes(), elements].concat()
        }
        None => reply.to_vec(),
    }
}
