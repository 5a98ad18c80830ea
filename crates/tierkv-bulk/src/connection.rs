//! A blocking RESP2 connection that survives SIGSTOP and SIGCONT.
//!
//! After a stop, Linux ends the read of a socket that has a timeout with `EINTR`. `redis::Connection`
//! returns that error, and then discards the next message as a late reply.

use std::io::{self, Read, Write};

use redis::{ConnectionLike, Parser, RedisResult, Value};

pub trait ByteStream: Read + Write + Send {}

impl<T: Read + Write + Send> ByteStream for T {}

struct RetryingReader<'a>(&'a mut dyn ByteStream);

impl Read for RetryingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }
}

pub struct Connection {
    /// `None` after an I/O or parse error, because a late reply would pass for that of a later command.
    stream: Option<Box<dyn ByteStream>>,
    parser: Parser,
    database: i64,
}

impl Connection {
    /// The caller selects `database`.
    pub fn new(stream: impl ByteStream + 'static, database: i64) -> Self {
        Self { stream: Some(Box::new(stream)), parser: Parser::new(), database }
    }

    fn run_io<T>(
        &mut self,
        run: impl FnOnce(&mut dyn ByteStream, &mut Parser) -> RedisResult<T>,
    ) -> RedisResult<T> {
        let mut stream = self.stream.take().ok_or(io::Error::from(io::ErrorKind::NotConnected))?;
        let output = run(&mut *stream, &mut self.parser)?;
        self.stream = Some(stream);
        Ok(output)
    }

    pub fn send_packed_command(&mut self, bytes: &[u8]) -> RedisResult<()> {
        self.run_io(|stream, _| Ok(stream.write_all(bytes)?))
    }

    /// Returns an error reply as [`Value::ServerError`].
    pub fn recv_response(&mut self) -> RedisResult<Value> {
        self.run_io(|stream, parser| parser.parse_value(RetryingReader(stream)))
    }
}

impl ConnectionLike for Connection {
    fn req_packed_command(&mut self, bytes: &[u8]) -> RedisResult<Value> {
        self.send_packed_command(bytes)?;
        self.recv_response()
    }

    fn req_packed_commands(
        &mut self,
        bytes: &[u8],
        skipped_count: usize,
        reply_count: usize,
    ) -> RedisResult<Vec<Value>> {
        self.send_packed_command(bytes)?;
        let replies = (0..skipped_count + reply_count).map(|_| self.recv_response());
        let mut skipped_replies = replies.collect::<RedisResult<Vec<_>>>()?;
        let replies = skipped_replies.split_off(skipped_count);
        skipped_replies.into_iter().try_for_each(|reply| reply.extract_error().map(drop))?;
        Ok(replies)
    }

    fn get_db(&self) -> i64 {
        self.database
    }

    fn check_connection(&mut self) -> bool {
        redis::cmd("PING").exec(self).is_ok()
    }

    fn is_open(&self) -> bool {
        self.stream.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns one of its results for each read.
    struct ScriptedStream(VecDeque<Result<&'static [u8], io::ErrorKind>>);

    impl Read for ScriptedStream {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.pop_front().unwrap_or(Ok(b""))?.read(buffer)
        }
    }

    impl Write for ScriptedStream {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    fn receive_two_replies(error: io::ErrorKind) -> [Option<Value>; 2] {
        let reads = [Ok(&b":1"[..]), Err(error), Ok(b"2\r\n:3\r\n")];
        let mut connection = Connection::new(ScriptedStream(reads.into()), 0);
        [(); 2].map(|()| connection.recv_response().ok())
    }

    #[test]
    fn interrupted_read_loses_no_reply() {
        let expected = [Some(Value::Int(12)), Some(Value::Int(3))];
        assert_eq!(receive_two_replies(io::ErrorKind::Interrupted), expected);
    }

    #[test]
    fn reply_after_a_timeout_is_not_returned() {
        assert_eq!(receive_two_replies(io::ErrorKind::WouldBlock), [None, None]);
    }
}
