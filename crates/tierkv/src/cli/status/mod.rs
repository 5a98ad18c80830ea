//! `tierkv status` and `tierkv top`: each asks one node for the members, and each member for its own state.

mod fetch;
mod format;
mod notes;
mod report;
mod text;
mod top;

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;

use self::fetch::{fetch_concurrently, fetch_report};
use self::report::{Prices, Report};
use super::client::ClientOptions;
use super::print_line;
use super::values::parse_positive_duration;

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Any node of the cluster
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000")]
    address: String,
    /// Print JSON; with --watch, one line for each refresh
    #[arg(long)]
    json: bool,
    /// Refresh until interrupted. Rates then cover the last interval instead of each node's uptime
    #[arg(long)]
    watch: bool,
    /// Time between refreshes
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_positive_duration)]
    interval: Duration,
    #[command(flatten)]
    prices: Prices,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct TopArgs {
    /// Any node of the cluster
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000")]
    address: String,
    /// Also sample and show the most used keys. It needs the admin role
    #[arg(long)]
    keys: bool,
    /// Print one view and exit
    #[arg(long)]
    once: bool,
    /// Time between refreshes. Nodes update their figures every 10 s
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_positive_duration)]
    interval: Duration,
    #[command(flatten)]
    client: ClientOptions,
}

/// Prints a report, and with an `interval` keeps printing newer ones.
fn print_reports(
    interval: Option<Duration>,
    fetch: impl Fn(Option<&Report>) -> Result<Report>,
    format: impl Fn(&Report) -> Result<String>,
) -> Result<()> {
    let mut report = fetch(None)?;
    loop {
        print_line(format(&report)?)?;
        let Some(interval) = interval else { return Ok(()) };
        report = loop {
            std::thread::sleep(interval);
            match fetch(Some(&report)) {
                Ok(report) => break report,
                Err(error) => eprintln!("warning: {error:#}"),
            }
        };
    }
}

fn get_refresh_prefix(is_refreshed: bool) -> &'static str {
    match (is_refreshed, std::io::stdout().is_terminal()) {
        (false, _) => "",
        (true, true) => CLEAR_SCREEN,
        (true, false) => "\n",
    }
}

pub fn run_status(args: StatusArgs) -> Result<()> {
    print_reports(
        args.watch.then_some(args.interval),
        |previous| fetch_report(&args.client, &args.address, args.prices, previous),
        |report| match (args.json, args.watch) {
            (true, true) => Ok(serde_json::to_string(report)?),
            (true, false) => Ok(serde_json::to_string_pretty(report)?),
            (false, _) => Ok(format!("{}{report}", get_refresh_prefix(args.watch))),
        },
    )
}

pub fn run_top(args: TopArgs) -> Result<()> {
    print_reports(
        (!args.once).then_some(args.interval),
        |previous| fetch_report(&args.client, &args.address, Prices::default(), previous),
        |report| {
            let mut text = get_refresh_prefix(!args.once).to_owned() + &top::format_loads(report);
            if args.keys {
                let nodes =
                    Vec::from_iter(report.nodes.iter().filter(|node| !node.statistics.is_null()));
                let keys =
                    fetch_concurrently(&nodes, |node| args.client.fetch_hot_keys(&node.address));
                text = text + "\n\n" + &top::format_hot_keys(nodes.into_iter().zip(keys));
            }
            Ok(text)
        },
    )
}
