//! The replies at the end of a connection's output that wait for tokens of the rate limit.

use std::collections::VecDeque;

use tierkv_commands::parse_integer;

#[derive(Default)]
pub(super) struct UnpaidReplies {
    lengths: VecDeque<u32>,
    byte_count: usize,
}

/// Returns the size of the first reply in `output`, which this node has rendered.
fn get_reply_length(output: &[u8]) -> usize {
    let (mut length, mut remaining_count) = (0, 1);
    while remaining_count > 0
        && let Some(bytes) = output.get(length..)
        && let Some(line_length) = bytes.windows(2).position(|pair| pair == b"\r\n")
    {
        let number = bytes.get(1..line_length).and_then(parse_integer);
        let number = number.and_then(|number| usize::try_from(number).ok());
        (length, remaining_count) = (length + line_length + 2, remaining_count - 1);
        match (bytes[0], number) {
            (b'$' | b'=', Some(byte_count)) => length += byte_count + 2,
            (b'*' | b'~' | b'>', Some(count)) => remaining_count += count,
            (b'%', Some(count)) => remaining_count += 2 * count,
            _ => {}
        }
    }
    if remaining_count > 0 { output.len() } else { length.min(output.len()) }
}

impl UnpaidReplies {
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_size_bytes(&self) -> usize {
        self.lengths.capacity() * size_of::<u32>()
    }

    pub fn add_replies(&mut self, mut output: &[u8]) {
        self.byte_count += output.len();
        while !output.is_empty() {
            let length = get_reply_length(output);
            self.lengths.push_back(length as u32);
            output = &output[length..];
        }
    }

    /// Releases the oldest replies: `paid_count` of them, and then those beyond `max_count`.
    pub fn release_replies(&mut self, paid_count: u64, max_count: u64) {
        let max_count = max_count.min((self.lengths.len() as u64).saturating_sub(paid_count));
        self.release_while(|replies| replies.lengths.len() as u64 > max_count);
    }

    /// Releases the oldest replies beyond `max_bytes`, and returns their size. They stay a part of the debt.
    pub fn release_excess(&mut self, max_bytes: usize) -> usize {
        let old_byte_count = self.byte_count;
        self.release_while(|replies| replies.byte_count > max_bytes);
        old_byte_count - self.byte_count
    }

    fn release_while(&mut self, predicate: impl Fn(&Self) -> bool) {
        while predicate(self)
            && let Some(length) = self.lengths.pop_front()
        {
            self.byte_count -= length as usize;
        }
        if self.lengths.is_empty() {
            self.lengths.shrink_to_fit();
        }
    }

    pub fn release_byte(&mut self) {
        if let Some(length) = self.lengths.front_mut().filter(|length| **length > 0) {
            (*length, self.byte_count) = (*length - 1, self.byte_count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_token_releases_one_whole_reply() {
        let replies = [
            "+OK\r\n",
            "$4\r\n\r\n\r\n\r\n",
            "$-1\r\n",
            "%1\r\n:1\r\n*2\r\n_\r\n*0\r\n",
            "*-1\r\n",
        ];
        let mut unpaid = UnpaidReplies::default();
        unpaid.add_replies(replies.concat().as_bytes());
        for index in 1..=replies.len() {
            unpaid.release_replies(1, u64::MAX);
            assert_eq!(unpaid.get_byte_count(), replies[index..].concat().len());
        }
    }
}
