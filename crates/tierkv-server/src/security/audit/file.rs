//! The thread that appends to `audit_log`. It opens the path for each write, so a rename rotates the log.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::queue::{Line, LineQueue};

const SUMMARY_INTERVAL: Duration = Duration::from_secs(10);
/// A file of this size takes no refusals, so that they cannot fill a disk even without rotation.
const MAX_FILE_BYTES_FOR_REFUSALS: u64 = 1 << 30;
const WRITE_BUFFER_BYTES: usize = 1 << 20;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct AuditFile {
    path: PathBuf,
    pub(super) queue: Arc<LineQueue>,
    /// Disconnects when the thread has ended.
    thread_exit: Mutex<Receiver<()>>,
}

impl AuditFile {
    /// Fails if `path` cannot be opened for appending.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        open_file(path)?;
        let (queue, (exit_sender, exit_receiver)) = (Arc::<LineQueue>::default(), channel());
        let file =
            Self { path: path.into(), queue: queue.clone(), thread_exit: exit_receiver.into() };
        let path = file.path.clone();
        std::thread::Builder::new().name("tierkv-audit".into()).spawn(move || {
            write_until_closed(&path, &queue);
            drop(exit_sender);
        })?;
        Ok(Arc::new(file))
    }

    /// Blocks until the queued lines and the summaries are written, for at most 2 s.
    pub fn close_file(&self) {
        self.queue.close_queue();
        let _ = self.thread_exit.lock().recv_timeout(CLOSE_TIMEOUT);
    }
}

impl Drop for AuditFile {
    fn drop(&mut self) {
        self.queue.close_queue();
    }
}

impl std::fmt::Debug for AuditFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(formatter)
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options().read(true).append(true).create(true).mode(0o600).open(path)
}

fn write_until_closed(path: &Path, queue: &LineQueue) {
    let (mut summary_time, mut has_failed) = (Instant::now() + SUMMARY_INTERVAL, false);
    loop {
        let (mut lines, is_closed) =
            queue.take_lines(summary_time.saturating_duration_since(Instant::now()));
        if is_closed || Instant::now() >= summary_time {
            lines.extend(queue.take_summaries());
            summary_time = Instant::now() + SUMMARY_INTERVAL;
        }
        if !lines.is_empty() {
            let result = append_lines(path, &mut lines, queue);
            match &result {
                Ok(()) => queue.record_result(lines.len(), &[]),
                Err(error) => {
                    queue.record_result(0, &lines);
                    if !has_failed {
                        tracing::error!(%error, ?path, "cannot write audit_log, so lines are lost");
                    }
                }
            }
            has_failed = result.is_err();
        }
        if is_closed {
            return;
        }
    }
}

/// Removes the refusals from `lines` if the file is too large. After an error, it may hold some of the rest.
fn append_lines(path: &Path, lines: &mut Vec<Line>, queue: &LineQueue) -> io::Result<()> {
    let mut file = open_file(path)?;
    let metadata = file.metadata()?;
    if metadata.len() >= MAX_FILE_BYTES_FOR_REFUSALS {
        queue.record_result(0, &Vec::from_iter(lines.extract_if(.., |line| line.is_refusal)));
    }
    // A full disk or a crash can leave a partial line, which must not corrupt the next one.
    let mut last_byte = [b'\n'];
    if let Some(offset) = metadata.len().checked_sub(1) {
        file.read_at(&mut last_byte, offset)?;
    }
    let mut buffer = Vec::from_iter((last_byte != [b'\n']).then_some(b'\n'));
    for (index, line) in lines.iter().enumerate() {
        line.encode_to(&mut buffer);
        // Each write holds whole lines, so that a rotation by truncation splits none.
        if buffer.len() >= WRITE_BUFFER_BYTES || index + 1 == lines.len() {
            file.write_all(&std::mem::take(&mut buffer))?;
        }
    }
    if metadata.is_file() { file.sync_data() } else { Ok(()) }
}
