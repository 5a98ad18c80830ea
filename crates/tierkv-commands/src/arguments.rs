//! Views of the arguments of one request.

use std::fmt;

/// The location of one argument, relative to the first byte of its request.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    start: u32,
    length: u32,
}

impl Span {
    /// The parser's request limit is a `u32`, so both values fit.
    #[inline]
    pub(crate) fn new(start: usize, length: usize) -> Self {
        Self { start: start as u32, length: length as u32 }
    }

    #[inline]
    fn select(self, bytes: &[u8]) -> &[u8] {
        let start = self.start as usize;
        &bytes[start..start + self.length as usize]
    }
}

/// The arguments of a request, borrowed from the input buffer. Index 0 is the command name.
#[derive(Clone, Copy)]
pub struct Arguments<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) spans: &'a [Span],
}

impl<'a> Arguments<'a> {
    #[inline]
    pub fn len(self) -> usize {
        self.spans.len()
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.spans.is_empty()
    }

    /// # Panics
    /// If `index >= self.len()`.
    #[inline]
    pub fn get(self, index: usize) -> &'a [u8] {
        self.spans[index].select(self.bytes)
    }

    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = &'a [u8]> + Clone {
        self.spans.iter().map(move |span| span.select(self.bytes))
    }

    /// Iterates over consecutive pairs, ignoring an odd last argument.
    pub fn iter_pairs(self) -> impl ExactSizeIterator<Item = (&'a [u8], &'a [u8])> + Clone {
        let (pairs, _) = self.spans.as_chunks::<2>();
        pairs.iter().map(move |[left, right]| (left.select(self.bytes), right.select(self.bytes)))
    }

    /// Returns the arguments after the first `count`; empty if there are fewer.
    #[inline]
    pub fn skip(self, count: usize) -> Self {
        Self { bytes: self.bytes, spans: self.spans.get(count..).unwrap_or_default() }
    }

    /// Returns at most the first `count` arguments.
    pub fn take(self, count: usize) -> Self {
        Self { bytes: self.bytes, spans: &self.spans[..count.min(self.len())] }
    }

    /// Returns the heap memory that a copy of the arguments would occupy.
    pub fn get_size_bytes(self) -> usize {
        self.get_byte_range().len() + size_of_val(self.spans)
    }

    fn get_byte_range(self) -> std::ops::Range<u32> {
        let start = self.spans.first().map_or(0, |span| span.start);
        start..self.spans.last().map_or(0, |span| span.start + span.length)
    }

    /// Copies the arguments, for a request that outlives the input buffer.
    pub fn to_owned_arguments(self) -> OwnedArguments {
        let std::ops::Range { start, end } = self.get_byte_range();
        OwnedArguments {
            bytes: self.bytes[start as usize..end as usize].into(),
            spans: self
                .spans
                .iter()
                .map(|span| Span { start: span.start - start, ..*span })
                .collect(),
        }
    }
}

/// Prints the count only: arguments are keys and values.
impl fmt::Debug for Arguments<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Arguments").field("count", &self.len()).finish_non_exhaustive()
    }
}

/// The arguments of a queued request.
#[derive(Clone)]
pub struct OwnedArguments {
    bytes: Box<[u8]>,
    spans: Box<[Span]>,
}

impl OwnedArguments {
    #[inline]
    pub fn view(&self) -> Arguments<'_> {
        Arguments { bytes: &self.bytes, spans: &self.spans }
    }

    /// Returns the heap memory that the arguments occupy.
    pub fn get_size_bytes(&self) -> usize {
        self.view().get_size_bytes()
    }
}

impl<T: AsRef<[u8]>> FromIterator<T> for OwnedArguments {
    fn from_iter<I: IntoIterator<Item = T>>(arguments: I) -> Self {
        let mut buffer = ArgumentBuffer::default();
        arguments.into_iter().for_each(|argument| buffer.push(argument.as_ref()));
        Self { bytes: buffer.bytes.into(), spans: buffer.spans.into() }
    }
}

/// Builds the arguments of a request.
#[derive(Default)]
pub struct ArgumentBuffer {
    bytes: Vec<u8>,
    spans: Vec<Span>,
}

impl ArgumentBuffer {
    pub fn with_capacity(argument_count: usize, byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), spans: Vec::with_capacity(argument_count) }
    }

    #[inline]
    pub fn push(&mut self, argument: &[u8]) {
        self.spans.push(Span::new(self.bytes.len(), argument.len()));
        self.bytes.extend_from_slice(argument);
        assert!(u32::try_from(self.bytes.len()).is_ok(), "arguments of {} bytes", self.bytes.len());
    }

    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
    }

    #[inline]
    pub fn view(&self) -> Arguments<'_> {
        Arguments { bytes: &self.bytes, spans: &self.spans }
    }

    /// Returns the heap memory that the buffer occupies.
    pub fn get_size_bytes(&self) -> usize {
        self.bytes.capacity() + self.spans.capacity() * size_of::<Span>()
    }
}

impl fmt::Debug for OwnedArguments {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.view().fmt(formatter)
    }
}
