//! `COMMAND` and its subcommands. Cluster clients route requests by these replies.

use crate::arguments::Arguments;
use crate::command::{Command, FAST, GROWS, KeyRange, Role};
use crate::error::{CommandError, CommandResult};
use crate::glob::GlobPattern;
use crate::lookup::find_command;
use crate::reply::ReplyWriter;
use crate::table::{COMMANDS, CommandId};

const HELP_LINES: [&str; 6] = [
    "COMMAND [<subcommand> [<arg> ...]]. Subcommands are:",
    "COUNT",
    "DOCS [<command-name> ...]",
    "GETKEYS <full-command>",
    "INFO [<command-name> ...]",
    "LIST [FILTERBY PATTERN <pattern>]",
];

/// Executes `COMMAND`. `arguments` includes the command name.
pub fn execute_command_introspection(arguments: Arguments<'_>, writer: &mut ReplyWriter<'_>) {
    if let Err(error) = execute_subcommand(arguments.skip(1), writer) {
        writer.write_error(error);
    }
}

fn execute_subcommand(arguments: Arguments<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    let subcommand = arguments.iter().next().unwrap_or(b"info");
    let operands = arguments.skip(1);
    match &subcommand.to_ascii_lowercase()[..] {
        b"info" if operands.is_empty() => {
            writer.write_array_header(COMMANDS.len());
            COMMANDS.iter().for_each(|command| write_command_info(command, writer));
        }
        b"info" => {
            let start = writer.get_length();
            writer.write_array_header(operands.len());
            for name in operands.iter() {
                match find_command(name) {
                    Some(command) => write_command_info(command, writer),
                    None => writer.write_null(),
                }
                writer.check_reply_size(start).inspect_err(|_| writer.truncate(start))?;
            }
        }
        b"count" if operands.is_empty() => writer.write_integer(COMMANDS.len() as i64),
        b"count" => return Err(CommandError::WrongArity("command|count")),
        b"docs" => write_documentation(operands, writer),
        b"list" => write_names(operands, writer)?,
        b"getkeys" => write_keys(operands, writer)?,
        b"help" => {
            writer.write_array_header(HELP_LINES.len());
            HELP_LINES.iter().for_each(|line| writer.write_simple(line));
        }
        _ => {
            return Err(CommandError::UnknownSubcommand { command: "command" });
        }
    }
    Ok(())
}

/// Writes only each command's group, which is enough for `valkey-cli` to complete names.
fn write_documentation(names: Arguments<'_>, writer: &mut ReplyWriter<'_>) {
    let mut is_requested = vec![names.is_empty(); COMMANDS.len()];
    names
        .iter()
        .filter_map(find_command)
        .for_each(|command| is_requested[command.id as usize] = true);
    let commands = COMMANDS.iter().filter(|command| is_requested[command.id as usize]);
    writer.write_map_header(commands.clone().count());
    for command in commands {
        writer.write_bulk(command.name.as_bytes());
        writer.write_map_header(1);
        writer.write_bulk(b"group");
        writer.write_bulk(command.group.as_bytes());
    }
}

fn write_names(filter: Arguments<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    let pattern = match filter.len() {
        0 => GlobPattern::compile(b"*")?,
        3 if filter.get(0).eq_ignore_ascii_case(b"filterby")
            && filter.get(1).eq_ignore_ascii_case(b"pattern") =>
        {
            GlobPattern::compile(&filter.get(2).to_ascii_lowercase())?
        }
        _ => return Err(CommandError::Syntax),
    };
    let names =
        COMMANDS.iter().map(|command| command.name.as_bytes()).filter(|name| pattern.matches(name));
    writer.write_array_header(names.clone().count());
    names.for_each(|name| writer.write_bulk(name));
    Ok(())
}

fn write_keys(arguments: Arguments<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    let name = arguments.iter().next().ok_or(CommandError::WrongArity("command|getkeys"))?;
    let command = find_command(name).ok_or(CommandError::Other("Invalid command specified"))?;
    if command.keys == KeyRange::None {
        return Err(CommandError::Other("The command has no key arguments"));
    }
    if !command.accepts_argument_count(arguments.len()) {
        return Err(CommandError::Other("Invalid number of arguments specified for command"));
    }
    let keys = command.get_keys(arguments);
    writer.write_array_header(keys.len());
    keys.for_each(|key| writer.write_bulk(key));
    Ok(())
}

fn write_command_info(command: &Command, writer: &mut ReplyWriter<'_>) {
    let is_write = command.role == Role::Write
        || matches!(command.id, CommandId::FlushAll | CommandId::FlushDb);
    let is_read = command.role == Role::Read && command.id != CommandId::Watch;
    let is_fast = command.has_flag(FAST);
    let (first_key, last_key, step) = match command.keys {
        KeyRange::None | KeyRange::Counted | KeyRange::Script => (0, 0, 0),
        KeyRange::First | KeyRange::FirstAndCounted => (1, 1, 1),
        KeyRange::Second => (2, 2, 1),
        KeyRange::FirstTwo => (1, 2, 1),
        KeyRange::All => (1, -1, 1),
        KeyRange::FromSecond => (2, -1, 1),
        KeyRange::Pairs => (1, -1, 2),
    };
    let count_index = command.keys.get_count_index();
    writer.write_array_header(10);
    writer.write_bulk(command.name.as_bytes());
    writer.write_integer(command.arity.into());
    let flags = [
        (is_write, "write"),
        (is_read, "readonly"),
        (command.has_flag(GROWS), "denyoom"),
        (is_fast, "fast"),
        (command.role == Role::Anonymous, "no_auth"),
        (count_index.is_some(), "movablekeys"),
    ];
    write_selected_names("", &flags, writer);
    [first_key, last_key, step].into_iter().for_each(|index| writer.write_integer(index));
    let categories = [
        (is_read, "read"),
        (is_write, "write"),
        (command.group != "server", command.group),
        (is_fast, "fast"),
        (!is_fast, "slow"),
    ];
    write_selected_names("@", &categories, writer);
    let tips = get_routing_tips(command.id);
    writer.write_set_header(tips.len());
    tips.iter().for_each(|tip| writer.write_bulk(tip.as_bytes()));
    writer.write_set_header(usize::from(first_key != 0) + usize::from(count_index.is_some()));
    if first_key != 0 {
        let last_offset = if last_key < 0 { last_key } else { last_key - first_key };
        let range = [("lastkey", last_offset), ("keystep", step), ("limit", 0)];
        write_key_specification(is_write, first_key, ("range", range), writer);
    }
    if let Some(index) = count_index {
        let count = [("keynumidx", 0), ("firstkey", 1), ("keystep", 1)];
        write_key_specification(is_write, index as i64, ("keynum", count), writer);
    }
    // Subcommands.
    writer.write_set_header(0);
}

fn write_selected_names(prefix: &str, names: &[(bool, &str)], writer: &mut ReplyWriter<'_>) {
    let selected = names.iter().filter(|(is_selected, _)| *is_selected);
    writer.write_set_header(selected.clone().count());
    selected.for_each(|(_, name)| writer.write_simple(format_args!("{prefix}{name}")));
}

/// Tells a cluster client how to split a command among nodes and merge the replies.
fn get_routing_tips(id: CommandId) -> &'static [&'static str] {
    use CommandId::*;
    match id {
        MGet => &["request_policy:multi_shard"],
        MSet => &["request_policy:multi_shard", "response_policy:all_succeeded"],
        Del | Unlink | Exists | Touch => &["request_policy:multi_shard", "response_policy:agg_sum"],
        Keys => &["request_policy:all_shards"],
        DbSize => &["request_policy:all_shards", "response_policy:agg_sum"],
        FlushAll | FlushDb | Ping => {
            &["request_policy:all_shards", "response_policy:all_succeeded"]
        }
        Info => &["request_policy:all_shards", "response_policy:special"],
        Scan => &["request_policy:special", "response_policy:special"],
        _ => &[],
    }
}

fn write_key_specification(
    is_write: bool,
    start_index: i64,
    (find_type, find_parameters): (&str, [(&str, i64); 3]),
    writer: &mut ReplyWriter<'_>,
) {
    writer.write_map_header(3);
    writer.write_bulk(b"flags");
    write_selected_names(
        "",
        &[(is_write, "RW"), (!is_write, "RO"), (true, "access"), (is_write, "update")],
        writer,
    );
    let searches: [(_, _, &[_]); 2] = [
        ("begin_search", "index", &[("index", start_index)]),
        ("find_keys", find_type, &find_parameters),
    ];
    for (name, search_type, parameters) in searches {
        writer.write_bulk(name.as_bytes());
        writer.write_map_header(2);
        ["type", search_type, "spec"].iter().for_each(|text| writer.write_bulk(text.as_bytes()));
        writer.write_map_header(parameters.len());
        for (parameter, value) in parameters {
            writer.write_bulk(parameter.as_bytes());
            writer.write_integer(*value);
        }
    }
}
