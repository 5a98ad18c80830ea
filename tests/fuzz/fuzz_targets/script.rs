//! A Lua script and its arguments, which byte 0xfe separates. The seeds pass them to each library's parser.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_commands::{
    Arguments, Command, CommandKind, MemoryKeyspace, OwnedArguments, Protocol, ReplyWriter,
    ScriptCall, execute, resolve_command,
};
use tierkv_differential::{Reply, list_script_requests};
use tierkv_fuzz::write_seeds;
use tierkv_lua::{Budget, Host, MAX_STEP_COUNT, Outcome, SharedMemory, run_script};

const SEPARATOR: u8 = 0xfe;
const STEP_COUNT: u64 = 200_000;

fuzz_target!(init: write_seeds("script", create_seeds()), |input: &[u8]| check_script(input));

fn create_seeds() -> Vec<Vec<u8>> {
    let requests = list_script_requests(0, 30).into_iter();
    requests.map(|request| request.arguments[1..].join(&SEPARATOR)).collect()
}

struct MemoryHost(MemoryKeyspace);

impl Host for MemoryHost {
    fn check_access(&self, command: &Command, _: Arguments<'_>) -> Result<(), &'static str> {
        (command.kind != CommandKind::Server).then_some(()).ok_or("ERR not allowed")
    }

    /// Each command can create a value of 16 MiB, so its work allows only a few.
    fn run_command(
        &mut self,
        command: &'static Command,
        arguments: Arguments<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> Option<u64> {
        execute(command, arguments, &mut self.0, writer);
        Some(1 << 20)
    }

    fn create_seed(&mut self) -> u64 {
        1
    }
}

fn check_script(input: &[u8]) {
    let parts = [&b"EVAL"[..]].into_iter().chain(input.split(|byte| *byte == SEPARATOR));
    let (arguments, mut stored_reply) = (OwnedArguments::from_iter(parts), Vec::new());
    let Ok(command) = resolve_command(arguments.view()) else { return };
    let mut budget = Budget::default();
    budget.add_steps(MAX_STEP_COUNT - STEP_COUNT);
    let outcome = run_script(
        ScriptCall::new(command, arguments.view()),
        &mut MemoryHost(MemoryKeyspace::new(1_800_000_000_000)),
        &mut budget,
        SharedMemory::default().create_reservation(0),
        &mut ReplyWriter::for_stored_form(&mut stored_reply),
    );
    assert!(outcome != Outcome::Failed || stored_reply.starts_with(b"-"));
    assert!(outcome != Outcome::ReturnedNumbers || !stored_reply.contains(&b'$'));
    for protocol in [Protocol::Resp2, Protocol::Resp3] {
        let mut output = Vec::new();
        ReplyWriter::new(&mut output, protocol).write_stored(&stored_reply);
        assert_eq!(output.starts_with(b"-"), stored_reply.starts_with(b"-"));
        let mut rest = &output[..];
        Reply::read_from(&mut rest).expect("the reply is valid RESP");
        assert!(rest.is_empty(), "one script has several replies");
    }
}
