//! Derives a TOML key and a `TIERKV_*` variable from each flag of `serve`.
//!
//! A variable or a key becomes the flag's default, so one parser checks all three sources, and the
//! precedence is flag, variable, file, built-in default.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use clap::builder::BoolishValueParser;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches};

use super::options::{ServeOptions, StoreOptions};
use super::removed_settings::{REMOVED_SETTINGS, refuse_removed_setting};

const VARIABLE_PREFIX: &str = "TIERKV_";
const PASSWORD_VARIABLE: &str = "TIERKV_PASSWORD";
const CONFIG_KEY: &str = "config";
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Values by key, in the syntax of the command line.
type Settings = BTreeMap<String, String>;

pub fn get_variable_name(key: &str) -> String {
    format!("{VARIABLE_PREFIX}{}", key.to_uppercase())
}

/// The password has no flag or key, so that it stays out of process lists and shared files.
pub fn read_password_variable() -> Result<Option<String>> {
    read_variable(PASSWORD_VARIABLE)
}

/// An empty variable counts as unset.
fn read_variable(name: &str) -> Result<Option<String>> {
    let value = std::env::var_os(name).filter(|value| !value.is_empty());
    value.map(OsString::into_string).transpose().map_err(|_| anyhow!("{name} is not UTF-8"))
}

/// Lets a switch take an optional value, so that `--allow-flush=false` can override a file.
fn allow_switch_value(arg: Arg) -> Arg {
    if !matches!(arg.get_action(), ArgAction::SetTrue) {
        return arg;
    }
    (arg.action(ArgAction::Set).num_args(0..=1).require_equals(true).value_name("BOOL"))
        .value_parser(BoolishValueParser::new())
        .default_value("false")
        .default_missing_value("true")
        .hide_possible_values(true)
        .hide_default_value(true)
}

pub fn list_args<T: Args>() -> Vec<Arg> {
    T::augment_args(Command::new("")).get_arguments().cloned().map(allow_switch_value).collect()
}

/// Returns the first paragraph of `error`, and its suggestion if it has one, as one line.
pub fn summarize_error(error: &clap::Error) -> String {
    let text = error.to_string();
    let mut paragraphs = text.trim_start_matches("error: ").split("\n\n");
    let first = paragraphs.next().into_iter();
    let paragraphs = first.chain(paragraphs.filter(|text| text.trim_start().starts_with("tip:")));
    paragraphs.collect::<Vec<_>>().join("; ").split_whitespace().collect::<Vec<_>>().join(" ")
}

fn check_value(arg: &Arg, value: &str) -> Result<()> {
    let flag = format!("--{}={value}", arg.get_long().expect("every setting is a long flag"));
    let result = Command::new("").no_binary_name(true).arg(arg).try_get_matches_from([flag]);
    result.map(drop).map_err(|error| anyhow!(summarize_error(&error)))
}

fn find_arg<'a>(args: &'a [Arg], key: &str) -> Result<&'a Arg> {
    refuse_removed_setting(key)?;
    let candidates = || args.iter().filter(|arg| arg.get_id() != CONFIG_KEY);
    candidates().find(|arg| arg.get_id() == key).ok_or_else(|| {
        let get_similarity = |arg: &Arg| strsim::jaro(arg.get_id().as_str(), &key.to_lowercase());
        let closest = candidates()
            .filter(|arg| get_similarity(arg) > 0.8)
            .max_by(|left, right| get_similarity(left).total_cmp(&get_similarity(right)));
        match closest {
            Some(arg) => anyhow!("unknown key {key:?}; did you mean {}?", arg.get_id()),
            None => anyhow!("unknown key {key:?}; `tierkv serve --help` lists the settings"),
        }
    })
}

fn parse_file(args: &[Arg], text: &str) -> Result<Settings> {
    let get_line_number =
        |offset: usize| text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1;
    // The parser's own message would quote the line, which may hold a misplaced secret.
    let table: BTreeMap<toml::Spanned<String>, toml::Value> =
        toml::from_str(text).map_err(|error| {
            let line_number = get_line_number(error.span().map_or(0, |span| span.start));
            anyhow!("line {line_number}: {}", error.message().trim().replace('\n', "; "))
        })?;
    let parse_entry = |key: &str, value: toml::Value| {
        let value = match value {
            toml::Value::String(text) => text,
            toml::Value::Integer(_) | toml::Value::Boolean(_) => value.to_string(),
            toml::Value::Table(_) => bail!("{key:?} is a table; put all keys at the top level"),
            other => bail!(
                "{key:?} has type {}; expected a string, integer or boolean",
                other.type_str()
            ),
        };
        check_value(find_arg(args, key)?, &value)?;
        Ok((key.to_owned(), value))
    };
    let entries = table.into_iter().map(|(key, value)| {
        parse_entry(key.get_ref(), value)
            .with_context(|| format!("line {}", get_line_number(key.span().start)))
    });
    entries.collect()
}

fn read_file(args: &[Arg], path: &Path) -> Result<Settings> {
    let mut text = String::new();
    std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)?;
    if text.len() as u64 > MAX_FILE_BYTES {
        bail!("the file exceeds the limit of {MAX_FILE_BYTES} bytes");
    }
    parse_file(args, &text)
}

fn read_variables(args: &[Arg]) -> Result<Settings> {
    let mut settings = Settings::new();
    for arg in args {
        let name = get_variable_name(arg.get_id().as_str());
        if let Some(value) = read_variable(&name)? {
            check_value(arg, &value).context(name)?;
            settings.insert(arg.get_id().to_string(), value);
        }
    }
    Ok(settings)
}

/// Returns the `TIERKV_*` variables that name no setting. They are not an error, because
/// Kubernetes defines such variables for a service named `tierkv`.
pub fn list_unknown_variables() -> Vec<String> {
    let args = list_args::<ServeOptions>();
    let is_known = |name: &str| {
        name == PASSWORD_VARIABLE
            || args.iter().any(|arg| get_variable_name(arg.get_id().as_str()) == name)
    };
    let names = std::env::vars_os().map(|(name, _)| name.to_string_lossy().into_owned());
    names.filter(|name| name.starts_with(VARIABLE_PREFIX) && !is_known(name)).collect()
}

/// Refuses a removed setting among the flags and variables of `serve`. `find_arg` does so for files.
fn refuse_removed_flags_and_variables(arguments: &[OsString]) -> Result<()> {
    for flag in arguments.iter().filter_map(|argument| argument.to_str()?.split('=').next()) {
        if let Some(name) = flag.strip_prefix("--") {
            refuse_removed_setting(&name.replace('-', "_")).context(flag.to_owned())?;
        }
    }
    for (key, _) in REMOVED_SETTINGS {
        let name = get_variable_name(key);
        if read_variable(&name)?.is_some() {
            refuse_removed_setting(key).context(name)?;
        }
    }
    Ok(())
}

/// Applies variables and the configuration file to the subcommand that `arguments` select.
/// `serve` takes all settings; other commands with a store take those that locate it, and
/// `init` also `erase_block`.
pub fn apply_settings(command: Command, arguments: &[OsString]) -> Result<Command> {
    if arguments.get(1).is_some_and(|subcommand| subcommand == "serve") {
        refuse_removed_flags_and_variables(arguments)?;
    }
    let command = command.mut_subcommand("serve", |serve| serve.mut_args(allow_switch_value));
    match command.clone().ignore_errors(true).try_get_matches_from(arguments) {
        Ok(matches) => apply_to_selected_command(command, &matches),
        Err(_) => Ok(command),
    }
}

fn apply_to_selected_command(mut command: Command, matches: &ArgMatches) -> Result<Command> {
    if let Some((name, matches)) = matches.subcommand()
        && let Some(subcommand) = command.find_subcommand_mut(name)
    {
        *subcommand = apply_to_selected_command(subcommand.clone(), matches)?;
        return Ok(command);
    }
    if command.get_arguments().all(|arg| arg.get_id() != CONFIG_KEY) {
        return Ok(command);
    }
    let all_args = list_args::<ServeOptions>();
    let mut store_args = list_args::<StoreOptions>();
    if command.get_name() == "init" {
        store_args.push(find_arg(&all_args, "erase_block")?.clone());
    }
    let args = if command.get_name() == "serve" { &all_args } else { &store_args };
    let variables = read_variables(args)?;
    let flag = matches.get_one::<PathBuf>(CONFIG_KEY).cloned();
    let mut settings = match flag.or(variables.get(CONFIG_KEY).map(PathBuf::from)) {
        Some(path) => read_file(&all_args, &path).with_context(|| path.display().to_string())?,
        None => Settings::new(),
    };
    settings.extend(variables);
    settings.retain(|key, _| args.iter().any(|arg| arg.get_id() == key));
    Ok(settings.into_iter().fold(command, |command, (key, value)| {
        command
            .mut_arg(key, |arg| arg.required(false).default_value(value).hide_default_value(true))
    }))
}

/// Returns the effective settings of `serve` under their flag names.
pub fn list_effective_settings(matches: &ArgMatches) -> Vec<(String, String)> {
    let get_setting = |arg: Arg| {
        let value = matches.get_raw(arg.get_id().as_str())?.next_back()?;
        Some((arg.get_long()?.to_owned(), value.to_string_lossy().into_owned()))
    };
    let args = list_args::<ServeOptions>().into_iter();
    args.filter(|arg| arg.get_id() != CONFIG_KEY).filter_map(get_setting).collect()
}

/// Fails, with a suggestion, unless `flag` names a setting of `serve`.
pub fn check_setting_name(flag: &str) -> Result<()> {
    find_arg(&list_args::<ServeOptions>(), &flag.replace('-', "_")).map(drop)
}

/// Parses values by flag name. It reads no variable and no file.
pub fn parse_settings(settings: &BTreeMap<String, String>) -> Result<ServeOptions> {
    let flags = settings.iter().map(|(flag, value)| format!("--{flag}={value}"));
    let command = Command::new("").no_binary_name(true).args(list_args::<ServeOptions>());
    let options = command
        .try_get_matches_from(flags)
        .and_then(|matches| ServeOptions::from_arg_matches(&matches));
    options.map_err(|error| anyhow!(summarize_error(&error)))
}
