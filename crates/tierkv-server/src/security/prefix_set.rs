//! A set of key prefixes, with a test that is cheap enough for every key of a fetch.

const WORD_BYTES: usize = size_of::<u64>();

#[derive(Clone, Debug, PartialEq, Eq)]
struct Prefix {
    /// The first word of `bytes`, padded with zeros.
    head: u64,
    /// Selects the bytes of `head` that are no padding.
    mask: u64,
    bytes: Box<[u8]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct PrefixSet(Box<[Prefix]>);

#[inline]
fn read_head(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rfold(0, |head, byte| head << 8 | u64::from(*byte)),
    }
}

impl PrefixSet {
    pub fn new(prefixes: &[String]) -> Self {
        let create_prefix = |text: &String| Prefix {
            head: read_head(text.as_bytes()),
            mask: read_head(&[u8::MAX; WORD_BYTES][..text.len().min(WORD_BYTES)]),
            bytes: text.as_bytes().into(),
        };
        Self(prefixes.iter().map(create_prefix).collect())
    }

    pub fn list_prefixes(&self) -> Vec<&[u8]> {
        self.0.iter().map(|prefix| &*prefix.bytes).collect()
    }

    /// Returns whether `key` starts with one of the prefixes.
    #[inline]
    pub fn matches_key(&self, key: &[u8]) -> bool {
        let head = read_head(key);
        self.0.iter().any(|Prefix { head: expected, mask, bytes }| {
            head & mask == *expected
                && key.len() >= bytes.len()
                && (bytes.len() <= WORD_BYTES
                    || (key[..bytes.len()].last_chunk::<WORD_BYTES>() == bytes.last_chunk()
                        && (bytes.len() <= 2 * WORD_BYTES || key.starts_with(bytes))))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_equals_starts_with_for_every_length_and_differing_byte() {
        let text = "a\0cdefghijklmnop\0rstuvwxyz";
        for prefix in (0..=text.len()).map(|length| &text[..length]) {
            let set = PrefixSet::new(&["other".into(), prefix.into()]);
            for key_length in 0..=text.len() {
                for changed_index in 0..=key_length {
                    let mut key = text.as_bytes()[..key_length].to_vec();
                    key.get_mut(changed_index).into_iter().for_each(|byte| *byte ^= 0x20);
                    let expected = key.starts_with(prefix.as_bytes());
                    assert_eq!(set.matches_key(&key), expected, "{prefix:?}, {key:?}");
                }
            }
        }
    }
}
