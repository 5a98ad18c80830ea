//! `cjson.decode`. Unlike a strict parser, it accepts any bytes in strings and every number of `strtod`.

use std::ffi::c_int;

use super::json::SHORT_ESCAPES;
use crate::state::Lua;

#[derive(Clone, Copy, PartialEq)]
enum Token {
    Punctuation(u8),
    /// Its value is on the stack. It has the name of its type in cjson's errors.
    Scalar(&'static str),
    End,
    Invalid(&'static str),
}

const STRING: Token = Token::Scalar("T_STRING");

struct Decoder<'a> {
    lua: Lua<'a>,
    /// A NUL follows it.
    text: &'a [u8],
    offset: usize,
    /// The offset that an error about the last token names.
    error_offset: usize,
}

pub(super) fn decode_json(lua: Lua<'_>) -> c_int {
    if lua.get_top() != 1 {
        lua.refuse_argument(1, "expected 1 argument");
    }
    let mut decoder = Decoder { lua, text: lua.check_string(1), offset: 0, error_offset: 0 };
    if let [0, _, ..] | [_, 0, ..] = decoder.text {
        lua.raise_error("JSON parser does not support UTF-16 or UTF-32");
    }
    let token = decoder.read_token();
    decoder.finish_value(token, 1);
    decoder.expect_token(Token::End, "the end");
    1
}

impl Decoder<'_> {
    fn refuse_token(&self, token: Token, expected: &str) -> ! {
        let name = match token {
            Token::Punctuation(b'{') => "T_OBJ_BEGIN",
            Token::Punctuation(b'}') => "T_OBJ_END",
            Token::Punctuation(b'[') => "T_ARR_BEGIN",
            Token::Punctuation(b']') => "T_ARR_END",
            Token::Punctuation(b':') => "T_COLON",
            Token::Punctuation(_) => "T_COMMA",
            Token::End => "T_END",
            Token::Scalar(name) | Token::Invalid(name) => name,
        };
        let index = self.error_offset + 1;
        self.lua
            .raise_error(format_args!("Expected {expected} but found {name} at character {index}"))
    }

    fn expect_token(&mut self, expected: Token, description: &str) {
        let token = self.read_token();
        if token != expected {
            self.refuse_token(token, description);
        }
    }

    /// Leaves the value that starts with `token` on the stack.
    fn finish_value(&mut self, mut token: Token, depth: usize) {
        let lua = self.lua;
        let (end, expected) = match token {
            Token::Scalar(_) => return,
            Token::Punctuation(b'[') => (b']', "comma or array end"),
            Token::Punctuation(b'{') => (b'}', "comma or object end"),
            _ => self.refuse_token(token, "value"),
        };
        if depth > lua.get_call().json_settings.max_decode_depth {
            lua.raise_error(format_args!(
                "Found too many nested data structures ({depth}) at character {}",
                self.offset
            ));
        }
        lua.reserve_stack(8);
        lua.push_table(0, 0);
        for index in 1.. {
            token = self.read_token();
            if index == 1 && token == Token::Punctuation(end) {
                return;
            } else if end == b']' {
                self.finish_value(token, depth + 1);
                lua.set_element(-2, index);
            } else if token == STRING {
                self.expect_token(Token::Punctuation(b':'), "colon");
                token = self.read_token();
                self.finish_value(token, depth + 1);
                lua.set_entry(-3);
            } else {
                self.refuse_token(token, "object key string");
            }
            match self.read_token() {
                Token::Punctuation(b',') => {}
                Token::Punctuation(byte) if byte == end => return,
                token => self.refuse_token(token, expected),
            }
        }
    }

    #[inline(never)]
    fn read_token(&mut self) -> Token {
        let is_space = |byte: &&u8| matches!(byte, b' ' | b'\t' | b'\n' | b'\r');
        let space_count = self.text[self.offset..].iter().take_while(is_space).count();
        self.lua.charge_steps(1 + space_count / 8);
        self.offset += space_count;
        self.error_offset = self.offset;
        let (lua, rest) = (self.lua, &self.text[self.offset..]);
        let (token, length) = match rest.first().copied().unwrap_or(0) {
            0 => (Token::End, 0),
            byte @ (b'{' | b'}' | b'[' | b']' | b':' | b',') => (Token::Punctuation(byte), 1),
            b'"' => return self.read_string().map_or_else(Token::Invalid, |()| STRING),
            byte if rest.starts_with(b"true") || rest.starts_with(b"false") => {
                lua.push_boolean(byte == b't');
                (Token::Scalar("T_BOOLEAN"), if byte == b't' { 4 } else { 5 })
            }
            _ if rest.starts_with(b"null") => {
                lua.push_null();
                (Token::Scalar("T_NULL"), 4)
            }
            byte @ (b'0'..=b'9' | b'-' | b'+' | b'i' | b'I' | b'n' | b'N') => {
                let mut end = std::ptr::null_mut();
                // SAFETY: a NUL follows `rest`.
                lua.push_number(unsafe { libc::strtod(rest.as_ptr().cast(), &mut end) });
                match end.addr() - rest.as_ptr().addr() {
                    0 if byte.is_ascii_alphabetic() => (Token::Invalid("invalid token"), 0),
                    0 => (Token::Invalid("invalid number"), 0),
                    length => (Token::Scalar("T_NUMBER"), length),
                }
            }
            _ => (Token::Invalid("invalid token"), 0),
        };
        self.offset += length;
        token
    }

    fn read_string(&mut self) -> Result<(), &'static str> {
        let (lua, start) = (self.lua, self.lua.get_buffer_length());
        self.offset += 1;
        loop {
            let rest = &self.text[self.offset..];
            let length = memchr::memchr3(b'"', b'\\', 0, rest).unwrap_or(rest.len());
            lua.append_bytes(&rest[..length]);
            self.offset += length;
            let escape = match &rest[length..] {
                [b'"', ..] => break,
                escape @ [b'\\', b'u', ..] => {
                    parse_unicode_escape(escape).ok_or("invalid unicode escape code")
                }
                [b'\\', rest @ ..] => (SHORT_ESCAPES.iter())
                    .find(|(_, name)| rest.first() == Some(name))
                    .map(|(byte, _)| (char::from(*byte), 2))
                    .ok_or("invalid escape code"),
                _ => Err("unexpected end of string"),
            };
            let (character, length) = escape.inspect_err(|_| self.error_offset = self.offset)?;
            lua.append_bytes(character.encode_utf8(&mut [0; 4]).as_bytes());
            self.offset += length;
        }
        self.offset += 1;
        lua.push_buffer(start);
        Ok(())
    }
}

/// Parses `\uXXXX`, or a surrogate pair of those. Also returns its length.
fn parse_unicode_escape(text: &[u8]) -> Option<(char, usize)> {
    const ESCAPE_BYTES: usize = 6;
    let code_units = text.chunks(ESCAPE_BYTES).map_while(|escape| {
        let mut bytes = [0; 2];
        hex::decode_to_slice(escape.strip_prefix(b"\\u")?, &mut bytes).ok()?;
        Some(u16::from_be_bytes(bytes))
    });
    let character = char::decode_utf16(code_units).next()?.ok()?;
    Some((character, character.len_utf16() * ESCAPE_BYTES))
}
