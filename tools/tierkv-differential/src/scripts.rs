//! Compares Lua scripts: a fixed list, and random inputs of the library functions.

use std::io;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::operands::Operands;
use crate::{Comparison, Reply, Request, Target};

const KEYS: [&str; 2] = ["{script}a", "{script}b"];
const SHEBANG_SCRIPTS: [&str; 6] = [
    "#!lua\nerror('x')",
    "#!lua flags=no-writes,allow-stale\nreturn redis.call('set', KEYS[1], 1)",
    "#!lua flags=x\nreturn 1",
    "#!js\nreturn 1",
    "#!lua a=b\n",
    "#!lua",
];

// Spaces separate the fragments from which an argument is built. `_` stands for a space.
const TEXT: &[u8] = b"a a b b ab 1 _ ( ) . ] - A \0 \xc8";
const PATTERN: &[u8] =
    b"a a b . . %a %d %W %s %z %p * * + - ? ( ) () (a) (.-) (%a+) [ab] [^a] [a-b%d] []] \
    [a-] [ ] ^ $ % %1 %2 %b() %f[%w] %. \0";
const TEMPLATE: &[u8] = b"x %0 %1 %2 %% %";
const INDEX: &[u8] = b"-9 -2 -1 0 1 1 1 2 3 9";
const JSON: &[u8] =
    b"[ [ ] ] { } , , : _ 1 -0.5e1 0x1f + - . inf nan n true false null \"a\" \"a\": {\"k\":1} [1,2] \
    \" \\ \"\\n\\/\" \"\\u00e9\" \"\\ud83d\\ude00\" \"\\ud83d\" \\u12 \xc8 \0";
const MESSAGE_PACK: &[u8] =
    b"\0 \0 \x01 \x02 \x7f \xff \x80 \x81\x01 \x90 \x92 \xa1 \xc0 \xc1 \xc2 \xc3 \xca \xcb \xcc \xcd \
    \xce \xcf \xd0 \xd1 \xd2 \xd3 \xd9 \xda\0 \xdc\0 \xde\0\x01\x05 \x3f\x01\x02\x03";
/// It omits signed integers of over 8 bytes, for which Valkey shifts out of range.
const STRUCT: &[u8] = b"b B h H l L T i I i3 I7 I9 f d x c c2 s < > ! !2 !3 _";
const NUMBER: &[u8] = b"0 1 5 31 32 33 -1 -129 255 2.5 3.5 65536 2147483648 4294967297 -1e12";

/// The fragments of an argument, and their maximum number.
type ArgumentShape = (&'static [u8], usize);

const LIBRARY_SCRIPTS: [(&str, &[ArgumentShape]); 11] = [
    ("return {string.find(unpack(ARGV))}", &[(TEXT, 8), (PATTERN, 5), (INDEX, 1)]),
    ("return {string.find(ARGV[1], ARGV[2], ARGV[3], true)}", &[(TEXT, 8), (TEXT, 2), (INDEX, 1)]),
    ("return {string.match(unpack(ARGV))}", &[(TEXT, 8), (PATTERN, 5)]),
    ("return {string.gsub(unpack(ARGV))}", &[(TEXT, 8), (PATTERN, 3), (TEMPLATE, 3), (INDEX, 1)]),
    (
        "local t = {} for a, b in string.gmatch(unpack(ARGV)) do t[#t + 1] = {a, b} end return t",
        &[(TEXT, 8), (PATTERN, 3)],
    ),
    ("return cjson.encode(cjson.decode(ARGV[1]))", &[(JSON, 5)]),
    ("return cmsgpack.pack(1, cmsgpack.unpack(ARGV[1]))", &[(MESSAGE_PACK, 6)]),
    ("return struct.size(ARGV[1])", &[(STRUCT, 4)]),
    ("local n = ARGV[2] return struct.pack(ARGV[1], n, n, n, n)", &[(STRUCT, 4), (NUMBER, 1)]),
    ("return cmsgpack.pack(struct.unpack(unpack(ARGV)))", &[(STRUCT, 3), (MESSAGE_PACK, 20)]),
    (
        "local t = {} for _, name in ipairs({'tobit', 'bnot', 'bswap', 'band', 'bor', 'bxor', 'lshift', \
         'rshift', 'arshift', 'rol', 'ror', 'tohex'}) do t[#t + 1] = bit[name](unpack(ARGV)) end return t",
        &[(NUMBER, 1), (NUMBER, 1)],
    ),
];

fn create_request<T: AsRef<[u8]>>(arguments: impl IntoIterator<Item = T>) -> Request {
    let arguments = arguments.into_iter().map(|argument| argument.as_ref().to_vec()).collect();
    Request { arguments, comparison: Comparison::Exact }
}

fn draw_argument(random: &mut StdRng, (fragments, max_count): ArgumentShape) -> Vec<u8> {
    let fragments = Vec::from_iter(fragments.split(|byte| *byte == b' '));
    let count = random.random_range(usize::from(max_count == 1)..=max_count);
    let bytes = (0..count).flat_map(|_| fragments.choose(random).copied().unwrap_or_default());
    bytes.map(|byte| if *byte == b'_' { b' ' } else { *byte }).collect()
}

/// Returns the fixed scripts, and `call_count` calls of each library script.
pub fn list_script_requests(seed: u64, call_count: usize) -> Vec<Request> {
    let (mut requests, mut random) = (Vec::new(), StdRng::seed_from_u64(seed));
    for script in include_str!("scripts.lua").lines().chain(SHEBANG_SCRIPTS) {
        requests.push(create_request(["EVAL", script, "2", KEYS[0], KEYS[1], "a", "1"]));
        // Valkey keeps the writes of a script that fails.
        let reset = "redis.call('del', unpack(KEYS))";
        requests.push(create_request(["EVAL", reset, "2", KEYS[0], KEYS[1]]));
    }
    for (script, shapes) in std::iter::repeat_n(LIBRARY_SCRIPTS, call_count).flatten() {
        let mut request = create_request(["EVAL_RO", script, "1", KEYS[0]]);
        request.arguments.extend(shapes.iter().map(|shape| draw_argument(&mut random, *shape)));
        requests.push(request);
    }
    requests
}

/// Runs [`list_script_requests`] on both targets. The error lists the first differences.
pub fn compare_scripts(
    expected: &mut dyn Target,
    actual: &mut dyn Target,
    seed: u64,
    call_count: usize,
) -> io::Result<()> {
    let mut differences = Vec::new();
    for pipeline in list_script_requests(seed, call_count).chunks(100) {
        let expected_replies = expected.execute_pipeline(pipeline)?;
        let replies = expected_replies.into_iter().zip(actual.execute_pipeline(pipeline)?);
        for (request, (expected, actual)) in pipeline.iter().zip(replies) {
            if expected != actual && differences.len() < 20 {
                differences.push(format!("{request}; expected {expected}; actual {actual}"));
            }
        }
    }
    match differences.is_empty() {
        true => Ok(()),
        false => Err(io::Error::other(format!("seed {seed}:\n{}", differences.join("\n")))),
    }
}

/// Runs each command of the workload with `seed` in a script, which declares only the first key.
pub struct ScriptedTarget<T> {
    pub target: T,
    pub seed: u64,
}

impl<T: Target> Target for ScriptedTarget<T> {
    fn execute_pipeline(&mut self, requests: &[Request]) -> io::Result<Vec<Reply>> {
        let wrap_request = |request: &Request| {
            let mut call = create_request(["EVAL", "return redis.pcall(unpack(ARGV))", "1"]);
            call.arguments.push(Operands::new(self.seed).get_key(0));
            call.arguments.extend_from_slice(&request.arguments);
            call
        };
        self.target.execute_pipeline(&Vec::from_iter(requests.iter().map(wrap_request)))
    }
}
