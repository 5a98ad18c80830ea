//! The limits and the isolation of scripts. The server's tests compare replies with Valkey's.

use tierkv_commands::{
    Arguments, Command, CommandKind, MemoryKeyspace, OwnedArguments, Protocol, ReplyWriter,
    ScriptCall, execute, resolve_command,
};
use tierkv_lua::{Budget, Host, MAX_STEP_COUNT, Outcome, SharedMemory, run_script};

const STEP_ERROR: &str = "-ERR the script exceeded its limit of 20000000 steps";
const MEMORY_ERROR: &str = "-ERR the script exceeded its limit of 67108864 bytes";
const LIMIT_ERROR: &str = "-ERR the script exceeded its limit";

struct MemoryHost(MemoryKeyspace);

impl Host for MemoryHost {
    fn check_access(&self, command: &Command, _: Arguments<'_>) -> Result<(), &'static str> {
        (command.kind != CommandKind::Server).then_some(()).ok_or("ERR not allowed")
    }

    fn run_command(
        &mut self,
        command: &'static Command,
        arguments: Arguments<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> Option<u64> {
        execute(command, arguments, &mut self.0, writer);
        (arguments.get(1) != b"refused").then_some(0)
    }

    fn create_seed(&mut self) -> u64 {
        1
    }
}

fn run_with_budget(text: &str, budget: &mut Budget) -> (Outcome, String) {
    let (arguments, mut reply) = (OwnedArguments::from_iter(["EVAL", text, "0"]), Vec::new());
    let call = ScriptCall::new(resolve_command(arguments.view()).unwrap(), arguments.view());
    let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2).with_max_reply_bytes(1 << 20);
    let (mut host, memory) = (MemoryHost(MemoryKeyspace::new(0)), SharedMemory::default());
    let outcome = run_script(call, &mut host, budget, memory.create_reservation(0), &mut writer);
    (outcome, String::from_utf8_lossy(&reply).trim_end().into())
}

fn evaluate_script(text: &str) -> String {
    run_with_budget(text, &mut Budget::default()).1
}

#[track_caller]
fn assert_failures(expected: &str, scripts: &[&str]) {
    for script in scripts {
        let (outcome, reply) = run_with_budget(script, &mut Budget::default());
        assert!(outcome == Outcome::Failed && reply.contains(expected), "{script}: {reply:.200}");
        assert_eq!(evaluate_script("return redis.call('incr', 'k')"), ":1", "after {script}");
    }
}

#[test]
fn globals_are_exactly_the_allowed_ones() {
    let script = "local t = {} for name in pairs(_G) do t[#t + 1] = name end table.sort(t) \
        return {ok = table.concat(t, ' ')}";
    assert_eq!(
        evaluate_script(script),
        "+ARGV KEYS _G _VERSION assert bit cjson cmsgpack collectgarbage coroutine error gcinfo \
         getmetatable ipairs loadstring math next pairs pcall rawequal rawget rawset redis select server \
         setmetatable string struct table tonumber tostring type unpack xpcall"
    );
    assert_eq!(evaluate_script("return string.dump == nil"), ":1");
    assert_failures("precompiled code", &["\x1bLuaQ", "assert(loadstring('\\27LuaQ'))"]);
}

#[test]
fn calls_share_no_state() {
    let script = "local seen = {rawget(_G, 'x') or 0, redis.x or 0, ('').x or 0, math.random(1e9),
            cjson.encode(1 / 3), gcinfo()}
        rawset(_G, 'x', 1) redis.x = 1 getmetatable('').__index.x = 1 math.randomseed(7)
        cjson.encode_number_precision(2) redis.call = nil setmetatable(_G, nil) string.rep('x', 1e6)
        return seen";
    let first_reply = evaluate_script(script);
    assert!(first_reply.starts_with("*6\r\n:0\r\n:0\r\n:0\r\n"), "{first_reply}");
    assert_eq!(evaluate_script(script), first_reply);
    assert_failures("nonexistent global variable 'x'", &["return x"]);
}

#[test]
fn script_cannot_catch_a_limit_or_a_refusal() {
    let bodies = [
        ("while true do end", STEP_ERROR),
        ("local s = 'x' while true do s = s .. s end", MEMORY_ERROR),
        ("redis.pcall('set', 'refused', 1)", "a command of the script was refused"),
    ];
    let callers = [
        "pcall(f)",
        "xpcall(f, function() while true do end end)",
        "xpcall(error, f)",
        "coroutine.resume(coroutine.create(f))",
        "pcall(string.gsub, 'a', 'a', f)",
    ];
    for (body, expected) in bodies {
        for caller in callers {
            assert_failures(
                expected,
                &[&format!("local function f() {body} end {caller} return 1")],
            );
        }
    }
}

#[test]
fn library_functions_count_against_the_step_limit() {
    assert_failures(
        STEP_ERROR,
        &[
            "string.find(string.rep('a', 100), string.rep('a*', 30) .. 'b')",
            "string.match(string.rep('a', 1e6), '.-b')",
            "string.gsub(string.rep('(', 1e6), '%b()', '')",
            "table.insert({}, -2^31, 1)",
            "local t = {} for i = 1, 1e5 do t[i] = i end while true do table.sort(t, rawequal) end",
            "local t = {} for i = 1, 99 do t[i] = t end cmsgpack.pack(t)",
            "local t = {} for i = 1, 99 do t = {t, t} end cjson.encode(t)",
            "while true do redis.call('get', 'k') end",
        ],
    );
}

#[test]
fn slow_instructions_count_by_their_cpu_time() {
    assert_failures(
        STEP_ERROR,
        &[
            "local a = string.rep('\\0', 4e6) local b = a .. 'b' for i = 1, 1e5 do local _ = a < b end",
            "local a = string.rep('0', 8e6) for i = 1, 1e5 do local _ = a + 1 end",
        ],
    );
}

#[test]
fn budget_is_checked_after_each_instruction_beside_a_large_string() {
    let body = "local s = string.rep('x', 9e6) for i = 1, COUNT do end";
    for script in [body.to_owned(), format!("coroutine.wrap(function() {body} end)()")] {
        let count_steps = |iteration_count: &str| {
            let mut budget = Budget::default();
            // The CPU time must not decide the count.
            budget.add_steps(MAX_STEP_COUNT / 2);
            run_with_budget(&script.replace("COUNT", iteration_count), &mut budget);
            budget.get_step_count()
        };
        assert_eq!(count_steps("5") - count_steps("2"), 3, "{script}");
    }
}

#[test]
fn memory_is_limited_and_garbage_is_reused() {
    assert_failures(
        MEMORY_ERROR,
        &[
            "string.rep('x', 2^40)",
            "local s = string.rep('x', 1e6) string.gsub(s, '.', s)",
            "local s, t = string.rep('x', 1e6), {} for i = 1, 999 do t[i] = s end table.concat(t)",
            "local s, t = string.rep('x', 1e6), {} for i = 1, 999 do t[i] = s end cjson.encode(t)",
            "local s, t = string.rep('x', 1e6), {} for i = 1, 999 do t[i] = s end redis.call(unpack(t))",
        ],
    );
    assert_failures(LIMIT_ERROR, &["local t while true do t = {t} end"]);
    let script = "local s = string.rep('x', 1e4) for i = 1, 1e4 do local _ = {s .. i} end return 1";
    assert_eq!(evaluate_script(script), ":1");
    let script =
        "local s, part = '', string.rep('x', 1024) for i = 1, 1000 do s = s .. part end return #s";
    assert_eq!(evaluate_script(script), ":1024000");
    assert_eq!(evaluate_script("return #string.rep('', 2^40)"), ":0");
}

#[test]
fn recursion_ends_with_an_error() {
    assert_failures("pattern too complex", &["string.find('', string.rep('a?', 1e6))"]);
    assert_failures("Too many nested", &["cmsgpack.unpack(string.rep('\\145', 1e6))"]);
    assert_failures("too many syntax levels", &["assert(loadstring(string.rep('(', 1e5)))"]);
    assert_failures(
        "C stack overflow",
        &[
            "local function f() string.gsub('a', 'a', f) end f()",
            "local function f() coroutine.wrap(f)() end f()",
            "local t = {} t.t = t local function f() pcall(cjson.encode, t) string.gsub('a', 'a', f) end f()",
        ],
    );
    assert_failures(
        "reply is too large",
        &[
            "local t = {} t[1] = t return t",
            "local t = {} for i = 1, 50 do t = {t, t, ('x'):rep(99)} end return t",
        ],
    );
}

#[test]
fn scripts_of_one_request_share_their_budget() {
    let (mut budget, script) = (Budget::default(), "for i = 1, 6e4 do end");
    budget.add_steps(MAX_STEP_COUNT - 100_000);
    assert_eq!(run_with_budget(script, &mut budget).0, Outcome::ReturnedNumbers);
    assert!(run_with_budget(script, &mut budget).1.starts_with(STEP_ERROR));
    assert!(run_with_budget("return 1", &mut budget).1.starts_with(STEP_ERROR));
}

#[test]
fn outcome_shows_every_string_of_the_reply() {
    let get_outcome = |value| run_with_budget(&format!("return {value}"), &mut Budget::default()).0;
    assert_eq!(get_outcome("{1, true, false, {ok='OK'}, {double=1}}"), Outcome::ReturnedNumbers);
    for value in [
        "{1, {''}}",
        "{ok='a'}",
        "{err='a'}",
        "{big_number='1'}",
        "{map={a=1}}",
        "{set={a=1}}",
        "{verbatim_string={format='txt', string='a'}}",
    ] {
        assert_eq!(get_outcome(value), Outcome::ReturnedString, "{value}");
    }
}

#[test]
fn read_with_a_large_reply_gets_the_room_that_it_needs() {
    let script = "for i = 1, 10 do redis.call('rpush', 'k', ('x'):rep(1e6)) end \
        return #table.concat(redis.call('lrange', 'k', 0, -1))";
    assert_eq!(evaluate_script(script), ":10000000");
}
