//! Clients that record short histories of hashes whose TTLs change.

use std::time::Duration;

use tierkv_bench::topology::get_tag_slot;
use tierkv_history::expiring_row::{ROW_CLIENTS, Role, RowEvent, RowOperation, RowOutcome};
use tierkv_testkit::client::Reply;

use super::session::Command;
use super::{Recorder, Session};

fn list_numbers(reply: &Reply) -> Vec<i64> {
    match reply {
        Reply::Array(replies) => replies.iter().flat_map(list_numbers).collect(),
        Reply::Integer(number) => vec![*number],
        Reply::Null => vec![0],
        _ => reply.as_text().and_then(|text| text.parse().ok()).into_iter().collect(),
    }
}

struct ExpiringRow<'a> {
    recorder: &'a Recorder,
    key: String,
    /// The Unix time at which the recorder's clock is zero.
    origin_ms: u64,
}

impl ExpiringRow<'_> {
    fn run_client(&self, role: Role, pipeline_count: usize) -> Vec<RowEvent> {
        let (mut session, mut events) = (Session::new(self.recorder), Vec::new());
        session.entry_address = self.recorder.choose_entry_address(true);
        for _ in 0..pipeline_count {
            std::thread::sleep(Duration::from_millis(rand::random_range(1..60)));
            events.extend(self.send_pipeline(&mut session, role));
            if !self.recorder.is_running() || events.iter().any(RowEvent::is_uncertain_write) {
                break;
            }
        }
        events
    }

    fn send_pipeline(&self, session: &mut Session<'_>, role: Role) -> Vec<RowEvent> {
        let (start_us, pipeline_id) = (self.recorder.get_time_us(), self.recorder.allocate_id());
        let operations =
            RowOperation::draw_pipeline(role, start_us, |end| rand::random_range(0..end));
        let encode = |operation: &RowOperation| -> Command {
            operation.format_command(&self.key, self.origin_ms).split(' ').map(Vec::from).collect()
        };
        let commands = Vec::from_iter(operations.iter().map(encode));
        let slot = get_tag_slot(self.key.as_bytes());
        let exchange = session.exchange(session.get_owner(slot), slot, &Vec::from_iter(&commands));
        let create_event = |(index, operation)| {
            let (outcome, end_us) = match exchange.replies.get(index) {
                None if exchange.was_sent => (RowOutcome::Uncertain, self.recorder.get_time_us()),
                None => (RowOutcome::Refused, start_us),
                Some((Reply::Error(message), end_us)) => (RowOutcome::from_error(message), *end_us),
                Some((reply, end_us)) => (RowOutcome::Completed(list_numbers(reply)), *end_us),
            };
            RowEvent { start_us, end_us, pipeline_id, operation, outcome }
        };
        operations.into_iter().enumerate().map(create_event).collect()
    }
}

/// Records one row after another until the recorder stops.
pub fn record_row_histories(recorder: &Recorder) {
    while recorder.is_running() {
        let origin_ms = recorder.get_origin_ms();
        let key = format!("{}:row{}", recorder.key_prefix, recorder.allocate_id());
        let row = &ExpiringRow { recorder, key, origin_ms };
        let events = std::thread::scope(|scope| {
            ROW_CLIENTS
                .map(|(role, count)| scope.spawn(move || row.run_client(role, count)))
                .map(|thread| thread.join().expect("a client panicked"))
        });
        recorder.row_histories.lock().push(events.concat());
    }
}
