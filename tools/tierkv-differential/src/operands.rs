//! Random operands, drawn from small sets so that commands interact.
//!
//! No reply depends on timing: every expiry time is in the past or days away, and two relative
//! times always differ by at least 1,000 seconds.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const INTEGERS: &str = "0 1 -1 2 7 -12 999 1000 9223372036854775807 -9223372036854775808 \
    9223372036854775808 -0 +1 01 1.0 x";
const FLOATS: &str = "0.1 0.2 -0.3 10.5 5.0e3 1E-7 .5 5. -0.0 1e-17 5e-18 15e-18 1e19 1e300 1.1e4932 1e4933 \
    1e-4940 1e-4960 0e99999999999 1e99999999999 0x10 0x1.8p-3 0X.8 0x 1e . inf -Infinity nan 1,5 +-1";
const SCORES: &str = "0 0.1 -0.3 2.5 .5 5. +3 1E3 1e-7 1e15 1e21 1e300 1e309 1e-400 5e-324 inf -inf +Infinity \
    nan 1700000000.123 1700000000123 4611686018427387904 9007199254740993 1e . x 1,5";
const INVALID_OR_PAST_TIMES: &str = "0 -1 -5000 x 1.5 9223372036854775807 -9223372036854775808";
/// In the year 2223, after every relative time.
const FUTURE_SECONDS: u64 = 8_000_000_000;

pub(super) struct Operands {
    pub random: StdRng,
    seed: u64,
    relative_time_count: u64,
    /// If false, every stored expiry time is known exactly.
    pub allows_relative_times: bool,
}

impl Operands {
    pub const KEY_COUNT: usize = 8;

    pub fn new(seed: u64) -> Self {
        let allows_relative_times = seed.is_multiple_of(2);
        Self {
            random: StdRng::seed_from_u64(seed),
            seed,
            relative_time_count: 0,
            allows_relative_times,
        }
    }

    /// Returns one of the whitespace-separated `words`.
    pub fn choose_word(&mut self, words: &'static str) -> &'static str {
        let words: Vec<_> = words.split_whitespace().collect();
        words[self.random.random_range(0..words.len())]
    }

    /// The keys of one seed share a hash tag and contain NUL, CRLF and a non-UTF-8 byte.
    pub fn get_key(&self, index: usize) -> Vec<u8> {
        [format!("{{differential:{}}}\0\r\n{index}", self.seed).as_bytes(), b"\xff"].concat()
    }

    /// Each key mostly has one type in a workload.
    pub fn generate_key(&mut self, group: &str) -> Vec<u8> {
        let indexes = match group {
            "string" | "bitmap" if self.random.random_bool(0.97) => 0..3,
            "hash" if self.random.random_bool(0.97) => 3..6,
            "sortedset" if self.random.random_bool(0.95) => 0..2,
            "set" if self.random.random_bool(0.99) => 2..4,
            "list" if self.random.random_bool(0.99) => 4..6,
            "hyperloglog" if self.random.random_bool(0.97) => 6..8,
            _ => 0..Self::KEY_COUNT,
        };
        let index = self.random.random_range(indexes);
        self.get_key(index)
    }

    pub fn generate_field(&mut self) -> Vec<u8> {
        match self.random.random_range(0..20) {
            0 => Vec::new(),
            1 => vec![b'f'; self.random.random_range(254..257)],
            2..5 => self.random.random_range(0..3_u32).to_le_bytes().to_vec(),
            _ => self.choose_word("a b ab abc a*c ] ^ - \\ _ts:view").into(),
        }
    }

    pub fn generate_value(&mut self) -> Vec<u8> {
        match self.random.random_range(0..200) {
            0 => vec![b'v'; 70_000],
            1..6 => vec![b'1'; self.random.random_range(995..1005)],
            6..40 => (0..self.random.random_range(0..12)).map(|_| self.random.random()).collect(),
            40..80 => self.generate_float(),
            80..100 => self.choose_word("x y").into(),
            _ => self.generate_integer(),
        }
    }

    pub fn generate_integer(&mut self) -> Vec<u8> {
        if self.random.random_bool(0.5) {
            self.choose_word(INTEGERS).into()
        } else {
            self.random.random_range(-15..15).to_string().into()
        }
    }

    pub fn generate_float(&mut self) -> Vec<u8> {
        if self.random.random_bool(0.4) {
            return self.choose_word(FLOATS).into();
        }
        let digits = self.random.random::<i64>() >> self.random.random_range(0..64);
        format!("{digits}e{}", self.random.random_range(-25..3)).into()
    }

    pub fn generate_member(&mut self) -> Vec<u8> {
        match self.random.random_range(0..500) {
            0 => vec![b'm'; [3000, 70_000][self.random.random_range(0..2)]],
            1..50 => self.random.random_range(0..900_u32).to_le_bytes().to_vec(),
            50..150 => self.random.random_range(-3..8).to_string().into(),
            _ => self.generate_field(),
        }
    }

    pub fn generate_score(&mut self) -> Vec<u8> {
        match self.random.random_range(0..10) {
            0 => self.choose_word(SCORES).into(),
            1 => {
                let digits = self.random.random::<i32>() >> self.random.random_range(0..32);
                format!("{digits}e{}", self.random.random_range(-20..20)).into()
            }
            _ => self.random.random_range(-5..20).to_string().into(),
        }
    }

    pub fn generate_bound(&mut self) -> Vec<u8> {
        match self.choose_word("( ( [ [ [ -inf +inf") {
            "(" => [b"(".into(), self.generate_score()].concat(),
            "[" => self.generate_score(),
            word => word.into(),
        }
    }

    pub fn generate_member_bound(&mut self) -> Vec<u8> {
        match self.choose_word("( ( ( [ [ [ - - + + a") {
            prefix @ ("(" | "[") => [prefix.into(), self.generate_member()].concat(),
            word => word.into(),
        }
    }

    pub fn generate_bit_offset(&mut self) -> Vec<u8> {
        match self.random.random_range(0..10) {
            0 => self.choose_word("#0 #1 #7 #-1 # -1 x 9000 600000 4294967296").into(),
            _ => self.random.random_range(0..200).to_string().into(),
        }
    }

    pub fn generate_bit_field_type(&mut self) -> Vec<u8> {
        match self.choose_word("i i i u u u edge") {
            "edge" => self.choose_word("i64 i64 u63 i1 u1 u64 i65 i0 I8 U8 u x").into(),
            prefix => format!("{prefix}{}", self.random.random_range(1..64)).into(),
        }
    }

    pub fn generate_pattern(&mut self) -> Vec<u8> {
        let length = self.random.random_range(0..6);
        (0..length)
            .flat_map(|_| self.choose_word("* * * ? ? a a b c f [ [ ] ^ - \\ [a-c] [^a]").bytes())
            .collect()
    }

    pub fn generate_time(&mut self, is_relative: bool, is_in_seconds: bool) -> Vec<u8> {
        if self.random.random_bool(0.15) || (is_relative && !self.allows_relative_times) {
            return self.choose_word(INVALID_OR_PAST_TIMES).into();
        }
        let time_ms = if is_relative {
            // The modulus is prime, so the first million values are distinct.
            self.relative_time_count += 1;
            (1000 + self.relative_time_count * 618_041 % 1_000_003) * 1_000_000
        } else if self.random.random_bool(0.05) {
            1000
        } else {
            FUTURE_SECONDS * 1000 + self.random.random_range(0..12) * 250
        };
        (if is_in_seconds { time_ms / 1000 } else { time_ms }).to_string().into()
    }
}
