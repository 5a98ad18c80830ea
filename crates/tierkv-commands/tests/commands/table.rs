use tierkv_commands::{COMMANDS, OwnedArguments, Protocol, find_command, resolve_command};
use tierkv_differential::Reply;

use crate::session::Session;

#[test]
fn lookup_accepts_any_case_and_no_other_spelling() {
    for (index, command) in COMMANDS.iter().enumerate() {
        assert_eq!(command.id as usize, index);
        let name = command.name.as_bytes();
        let mut variants = vec![name.to_ascii_uppercase(), name.repeat(2), name[1..].to_vec()];
        for byte in 0..=u8::MAX {
            variants.push([name, &[byte]].concat());
            variants.extend(
                (0..name.len()).map(|index| [&name[..index], &[byte], &name[index + 1..]].concat()),
            );
        }
        for variant in variants {
            let expected = COMMANDS
                .iter()
                .find(|command| variant.eq_ignore_ascii_case(command.name.as_bytes()));
            assert_eq!(
                find_command(&variant).map(|command| command.id),
                expected.map(|command| command.id)
            );
        }
    }
}

#[test]
fn blind_writes_and_storable_replies_are_classified() {
    // The request, whether it needs the old value, and whether ONCE may store its reply.
    for (line, expected) in [
        ("SET k v", (false, true)),
        ("SET k get EX 5", (false, true)),
        ("SETEX k 5 v", (false, true)),
        ("PSETEX k 5 v", (false, true)),
        ("MSET k v j w", (false, true)),
        ("ERASE k", (false, true)),
        ("SET k v NX", (true, true)),
        ("SET k v KEEPTTL", (true, true)),
        ("SET k v IFEQ get", (true, true)),
        ("SET k v get", (true, false)),
        ("INCRBYFLOAT k 1", (true, true)),
        ("DEL k", (true, true)),
        ("GETDEL k", (true, false)),
        ("GETSET k v", (true, false)),
        ("GETEX k", (true, false)),
        ("HGETDEL k FIELDS 1 f", (true, false)),
        ("HGETEX k FIELDS 1 f", (true, false)),
        ("HKEYS k", (true, false)),
        ("ECHO v", (true, false)),
    ] {
        let arguments: OwnedArguments = line.split(' ').collect();
        let command = resolve_command(arguments.view()).unwrap();
        assert_eq!(
            (
                command.needs_old_value(arguments.view()),
                command.is_reply_storable(arguments.view())
            ),
            expected,
            "{line}"
        );
    }
}

#[test]
fn introspection_lists_every_command() {
    let mut session = Session::new(Protocol::Resp2);
    assert!(
        matches!(session.call(&["COMMAND"]), Reply::Aggregate(_, entries) if entries.len() == COMMANDS.len())
    );
    assert!(session.run_line("COMMAND INFO once").starts_with("*[*[$once :-3 *[+write] :1 :1 :1 "));
    session.assert_replies(&[
        ("COMMAND COUNT", &format!(":{}", COMMANDS.len())),
        ("COMMAND INFO xadd", "*[$null]"),
        ("COMMAND GETKEYS MSET a 1 b 2", "*[$a $b]"),
        ("COMMAND GETKEYS PING", "-ERR The command has no key arguments"),
        ("COMMAND LIST FILTERBY PATTERN ERAS*", "*[$erase $erasure]"),
        ("COMMAND DOCS get xadd", "*[$get *[$group $string]]"),
        ("COMMAND x", "-ERR unknown subcommand. Try COMMAND HELP."),
        ("XADD secret value", "-ERR unknown command \\'XADD\\'"),
    ]);
}
