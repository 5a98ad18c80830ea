//! Structured logs on standard error. One thread writes them, so a stalled reader blocks no other.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Registry, reload};

/// Further events are dropped and counted.
const QUEUED_EVENT_LIMIT: usize = 8192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

enum Message {
    Event(Vec<u8>),
    Flush(SyncSender<()>),
}

#[derive(Clone)]
struct LogQueue {
    sender: SyncSender<Message>,
    dropped_count: Arc<AtomicU64>,
}

impl Write for LogQueue {
    /// The subscriber passes each event in one call.
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        if self.sender.try_send(Message::Event(event.to_vec())).is_err() {
            self.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_events(receiver: Receiver<Message>, dropped_count: &AtomicU64) {
    for message in receiver {
        match message {
            Message::Event(event) => drop(io::stderr().write_all(&event)),
            Message::Flush(sender) => drop(sender.send(())),
        }
        if let dropped_event_count @ 1.. = dropped_count.load(Ordering::Relaxed) {
            tracing::warn!(dropped_event_count, "standard error was too slow for the log");
            // If the queue is still full, this event was dropped too, and the count stays.
            let _ = dropped_count.compare_exchange(
                dropped_event_count,
                0,
                Ordering::Relaxed,
                Ordering::Relaxed,
            );
        }
    }
}

/// Waits for the queued events when it is dropped, for at most `FLUSH_TIMEOUT`.
pub struct LogGuard(SyncSender<Message>);

impl Drop for LogGuard {
    fn drop(&mut self) {
        let (sender, receiver) = sync_channel(1);
        if self.0.try_send(Message::Flush(sender)).is_ok() {
            let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// `level` applies to tierkv's own events. Libraries, which may log credentials at lower levels,
/// log warnings and errors only.
fn create_filter(level: LevelFilter) -> EnvFilter {
    EnvFilter::new(format!("{},tierkv={level}", level.min(LevelFilter::WARN)))
}

pub struct LogLevelHandle(reload::Handle<EnvFilter, Registry>);

impl LogLevelHandle {
    pub fn set_level(&self, level: LevelFilter) {
        self.0.reload(create_filter(level)).expect("the global subscriber is never dropped");
    }
}

pub fn install_logger(
    level: LevelFilter,
    format: LogFormat,
) -> io::Result<(LogGuard, LogLevelHandle)> {
    let (sender, receiver) = sync_channel(QUEUED_EVENT_LIMIT);
    let queue = LogQueue { sender: sender.clone(), dropped_count: Arc::default() };
    let dropped_count = queue.dropped_count.clone();
    let thread = std::thread::Builder::new().name("tierkv-log".into());
    thread.spawn(move || write_events(receiver, &dropped_count))?;
    let (filter, handle) = reload::Layer::new(create_filter(level));
    let subscriber = tracing_subscriber::registry().with(filter);
    let output = tracing_subscriber::fmt::layer().with_writer(move || queue.clone());
    match format {
        LogFormat::Text => subscriber.with(output.with_ansi(io::stderr().is_terminal())).init(),
        LogFormat::Json => subscriber.with(output.json().flatten_event(true)).init(),
    }
    Ok((LogGuard(sender), LogLevelHandle(handle)))
}
