//! Lua 5.1's patterns. Lua's own matcher bounds neither its backtracking nor its recursion.

use std::ffi::c_int;

use crate::budget::BYTES_PER_STEP;
use crate::state::Lua;

const MAX_CAPTURE_COUNT: usize = 32;
/// Each quantifier and parenthesis of a pattern adds a level.
const MAX_DEPTH: usize = 200;

#[derive(Clone, Copy)]
enum Capture {
    /// Its closing parenthesis has not matched yet.
    Open {
        start: usize,
    },
    Closed {
        start: usize,
        end: usize,
    },
    /// `()`.
    Offset(usize),
}

/// The part of a pattern that matches one byte.
#[derive(Clone, Copy)]
enum Class<'a> {
    Any,
    Literal(u8),
    /// The byte after `%`.
    Escaped(u8),
    Set {
        items: &'a [u8],
        is_negated: bool,
    },
}

impl Class<'_> {
    #[inline]
    fn contains(self, byte: u8) -> bool {
        match self {
            Self::Any => true,
            Self::Literal(literal) => byte == literal,
            Self::Escaped(name) => is_in_named_class(name, byte),
            Self::Set { items, is_negated } => is_in_set(items, byte) != is_negated,
        }
    }

    fn get_step_count(self) -> usize {
        if let Self::Set { items, .. } = self { 1 + items.len() / 8 } else { 1 }
    }
}

fn is_in_named_class(name: u8, byte: u8) -> bool {
    let is_member = match name.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return byte == name,
    };
    is_member != name.is_ascii_uppercase()
}

fn is_in_set(mut items: &[u8], byte: u8) -> bool {
    loop {
        let is_member;
        (is_member, items) = match items {
            [] => return false,
            [b'%', name, rest @ ..] => (is_in_named_class(*name, byte), rest),
            [first, b'-', last, rest @ ..] => ((*first..=*last).contains(&byte), rest),
            [literal, rest @ ..] => (byte == *literal, rest),
        };
        if is_member {
            return true;
        }
    }
}

pub(super) struct Matcher<'a> {
    lua: Lua<'a>,
    subject: &'a [u8],
    captures: [Capture; MAX_CAPTURE_COUNT],
    capture_count: usize,
    /// The text of the last match.
    pub matched_text: &'a [u8],
}

impl<'a> Matcher<'a> {
    pub fn new(lua: Lua<'a>, subject: &'a [u8]) -> Self {
        let captures = [Capture::Offset(0); MAX_CAPTURE_COUNT];
        Self { lua, subject, captures, capture_count: 0, matched_text: &[] }
    }

    /// Returns the end of the match that starts at `start`.
    pub fn match_at(&mut self, start: usize, pattern: &[u8]) -> Option<usize> {
        self.capture_count = 0;
        let end = self.match_rest(start, pattern, 0)?;
        self.matched_text = &self.subject[start..end];
        Some(end)
    }

    /// Pushes capture `index`, counted from 0. Without captures, the first is the whole match.
    pub fn push_capture(&self, index: usize) {
        match self.captures[..self.capture_count].get(index) {
            Some(&Capture::Closed { start, end }) => {
                self.lua.push_string(&self.subject[start..end])
            }
            Some(&Capture::Offset(offset)) => self.lua.push_number((offset + 1) as f64),
            Some(Capture::Open { .. }) => self.lua.raise_error("unfinished capture"),
            None if index == 0 => self.lua.push_string(self.matched_text),
            None => self.lua.raise_error("invalid capture index"),
        }
    }

    /// Pushes all captures, and at least `min_count`. Returns their number.
    pub fn push_captures(&self, min_count: usize) -> c_int {
        let count = self.capture_count.max(min_count);
        self.lua.reserve_stack(count as c_int + 2);
        (0..count).for_each(|index| self.push_capture(index));
        count as c_int
    }

    /// Returns the class at the start of `pattern`, which is not empty, and the pattern after it.
    fn split_class<'p>(&self, pattern: &'p [u8]) -> (Class<'p>, &'p [u8]) {
        match pattern {
            [b'%'] => self.lua.raise_error("malformed pattern (ends with '%')"),
            [b'%', name, rest @ ..] => (Class::Escaped(*name), rest),
            [b'.', rest @ ..] => (Class::Any, rest),
            [b'[', rest @ ..] => {
                let is_negated = rest.starts_with(b"^");
                let (rest, mut length) = (&rest[usize::from(is_negated)..], 0);
                loop {
                    match rest.get(length) {
                        None => self.lua.raise_error("malformed pattern (missing ']')"),
                        Some(b']') if length > 0 => break,
                        Some(b'%') => length += 2,
                        Some(_) => length += 1,
                    }
                }
                let class = Class::Set { items: &rest[..length], is_negated };
                self.lua.charge_steps(class.get_step_count());
                (class, &rest[length + 1..])
            }
            _ => (Class::Literal(pattern[0]), &pattern[1..]),
        }
    }

    #[inline]
    fn matches_byte(&self, class: Class<'_>, offset: usize) -> bool {
        self.lua.charge_steps(class.get_step_count());
        self.subject.get(offset).is_some_and(|byte| class.contains(*byte))
    }

    fn match_rest(&mut self, mut offset: usize, mut pattern: &[u8], depth: usize) -> Option<usize> {
        if depth > MAX_DEPTH {
            self.lua.raise_error("pattern too complex");
        }
        loop {
            (offset, pattern) = match pattern {
                [] => return Some(offset),
                [b'$'] => return (offset == self.subject.len()).then_some(offset),
                [b'(', b')', rest @ ..] => {
                    return self.open_capture(Capture::Offset(offset), offset, rest, depth);
                }
                [b'(', rest @ ..] => {
                    return self.open_capture(Capture::Open { start: offset }, offset, rest, depth);
                }
                [b')', rest @ ..] => return self.close_capture(offset, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => {
                    (self.match_balanced(offset, *open, *close)?, rest)
                }
                [b'%', b'b', ..] => self.lua.raise_error("unbalanced pattern"),
                [b'%', b'f', b'[', ..] => {
                    let (class, rest) = self.split_class(&pattern[2..]);
                    let previous = self.subject[..offset].last().unwrap_or(&0);
                    let next = self.subject.get(offset).unwrap_or(&0);
                    (!class.contains(*previous) && class.contains(*next))
                        .then_some((offset, rest))?
                }
                [b'%', b'f', ..] => self.lua.raise_error("missing '[' after '%f' in pattern"),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => {
                    (self.match_capture(offset, digit.wrapping_sub(b'1').into())?, rest)
                }
                _ => match self.split_class(pattern) {
                    (class, [b'-', rest @ ..]) => loop {
                        if let Some(end) = self.match_rest(offset, rest, depth + 1) {
                            return Some(end);
                        }
                        offset = self.matches_byte(class, offset).then_some(offset + 1)?;
                    },
                    (class, [quantifier @ (b'?' | b'*' | b'+'), rest @ ..]) => {
                        let max_count = if *quantifier == b'?' { 1 } else { usize::MAX };
                        let offsets = (offset..self.subject.len()).take(max_count);
                        let count = offsets.take_while(|at| self.matches_byte(class, *at)).count();
                        let mut counts = (usize::from(*quantifier == b'+')..=count).rev();
                        return counts.find_map(|count| {
                            self.lua.charge_steps(1);
                            self.match_rest(offset + count, rest, depth + 1)
                        });
                    }
                    (class, rest) => {
                        self.matches_byte(class, offset).then_some((offset + 1, rest))?
                    }
                },
            };
        }
    }

    fn open_capture(
        &mut self,
        capture: Capture,
        offset: usize,
        pattern: &[u8],
        depth: usize,
    ) -> Option<usize> {
        if self.capture_count == MAX_CAPTURE_COUNT {
            self.lua.raise_error("too many captures");
        }
        self.lua.charge_steps(1);
        self.captures[self.capture_count] = capture;
        self.capture_count += 1;
        let end = self.match_rest(offset, pattern, depth + 1);
        self.capture_count -= usize::from(end.is_none());
        end
    }

    fn close_capture(&mut self, offset: usize, pattern: &[u8], depth: usize) -> Option<usize> {
        for index in (0..self.capture_count).rev() {
            let Capture::Open { start } = self.captures[index] else { continue };
            self.captures[index] = Capture::Closed { start, end: offset };
            let end = self.match_rest(offset, pattern, depth + 1);
            if end.is_none() {
                self.captures[index] = Capture::Open { start };
            }
            return end;
        }
        self.lua.raise_error("invalid pattern capture")
    }

    fn match_capture(&self, offset: usize, index: usize) -> Option<usize> {
        let (start, end) = match self.captures[..self.capture_count].get(index) {
            Some(&Capture::Closed { start, end }) => (start, end),
            Some(Capture::Offset(_)) => return None,
            _ => self.lua.raise_error("invalid capture index"),
        };
        self.lua.charge_steps(1 + (end - start) / BYTES_PER_STEP);
        self.subject[offset..].starts_with(&self.subject[start..end]).then(|| offset + end - start)
    }

    fn match_balanced(&self, offset: usize, open: u8, close: u8) -> Option<usize> {
        self.lua.charge_steps(1);
        let (text, mut open_count) = (self.subject[offset..].strip_prefix(&[open])?, 1);
        let index = text.iter().position(|byte| {
            self.lua.charge_steps(1);
            open_count += if *byte == close { -1 } else { i32::from(*byte == open) };
            open_count == 0
        })?;
        Some(offset + index + 2)
    }
}
