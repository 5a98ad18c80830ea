//! The driver for the `redis` crate. `tests/clients/driver.py` describes the protocol.

#[path = "../../../../../examples/once/redis_crate.rs"]
mod example;

use anyhow::{Result, bail};
use redis::Value;
use redis::cluster::{ClusterClient, cluster_pipe};
use serde_json::json;

fn convert_reply(reply: Value) -> Result<serde_json::Value> {
    Ok(match reply.extract_error()? {
        Value::Nil => json!(null),
        Value::Okay => json!("OK"),
        Value::Int(number) => json!(number),
        Value::Array(items) => items.into_iter().map(convert_reply).collect::<Result<_>>()?,
        other => json!(redis::from_redis_value::<String>(other)?),
    })
}

fn create_command(arguments: &[String]) -> redis::Cmd {
    let mut command = redis::Cmd::new();
    command.arg(arguments);
    command
}

fn main() -> Result<()> {
    let [_, library, ports @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: redis-crate-driver redis-crate-sync|redis-crate-async PORT...");
    };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (library, option) = library.split_once('/').unwrap_or((library, ""));
    // The crate sets no client name, so a user with `require_watch` declares WATCH.
    let credentials = if option == "declared" { "watcher:test-password@" } else { "" };
    let urls = ports.iter().map(|port| format!("redis://{credentials}127.0.0.1:{port}"));
    let client = ClusterClient::new(urls)?;
    let mut async_connection = runtime.block_on(client.get_async_connection())?;
    let mut sync_connection = client.get_connection()?;

    let mut execute = |mode: &str, commands: &[Vec<String>]| -> Result<serde_json::Value> {
        let first = create_command(&commands[0]);
        let all = commands.iter().map(|arguments| create_command(arguments));
        convert_reply(match (library, mode) {
            ("redis-crate-sync", "command" | "pipeline") => {
                let result = if mode == "command" {
                    first.query(&mut sync_connection)
                } else {
                    let mut pipeline = cluster_pipe();
                    all.for_each(|command| _ = pipeline.add_command(command));
                    pipeline.query(&mut sync_connection)
                };
                // This connection never reloads the slots while a node is down; a new one does.
                if result.as_ref().is_err_and(|error| error.is_io_error()) {
                    sync_connection = client.get_connection()?;
                }
                result?
            }
            (_, "command") => runtime.block_on(first.query_async(&mut async_connection))?,
            (_, "watch") => runtime.block_on(async {
                redis::cmd("WATCH").arg(&commands[0][1]).exec_async(&mut async_connection).await?;
                first.query_async(&mut async_connection).await
            })?,
            (_, "pipeline" | "multi") => {
                let mut pipeline = redis::pipe();
                if mode == "multi" {
                    pipeline.atomic();
                }
                all.for_each(|command| _ = pipeline.add_command(command));
                runtime.block_on(pipeline.query_async(&mut async_connection))?
            }
            _ => runtime.block_on(example::execute_once(
                &mut async_connection,
                &commands[0],
                &uuid::Uuid::now_v7().to_string(),
            ))?,
        })
    };
    for line in std::io::stdin().lines() {
        let (mode, commands): (String, Vec<Vec<String>>) = serde_json::from_str(&line?)?;
        match execute(&mode, &commands) {
            Ok(reply) => println!("{}", json!({ "reply": reply })),
            Err(error) => println!("{}", json!({ "error": error.to_string() })),
        }
    }
    Ok(())
}
