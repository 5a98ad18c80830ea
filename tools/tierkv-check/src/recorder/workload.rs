//! What the writers and readers send.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rand::Rng;
use rand::seq::IndexedRandom;
use tierkv_history::{Event, Operation, Outcome, Response};
use tierkv_testkit::client::Reply;

use super::keys::{Key, KeyKind, MAX_TTL};
use super::{READER_COUNT, Recorder, Session, Step, WRITER_COUNT};

const MAX_ATTEMPT_COUNT: usize = 4;
/// Older than any retention period.
const EXPIRED_ID_TIME_MS: u64 = 1_000_000_000_000;

/// Calls `act` with random keys and their owners until the recorder stops. At most a third of the `client_count`
/// clients wait for one node, so that a paused node cannot keep the others from writing to its successor.
fn run_client(
    recorder: &Recorder,
    is_writer: bool,
    client_count: usize,
    act: impl Fn(&mut Session<'_>, SocketAddr, &Key),
) {
    let mut session = Session::new(recorder);
    while recorder.is_running() {
        std::thread::sleep(Duration::from_millis(rand::random_range(1..10)));
        let key = recorder.choose_key(&mut rand::rng());
        session.entry_address = recorder.choose_entry_address(is_writer);
        let owner = session.get_owner(key.slot);
        let change_waiting_count = |change: isize| {
            let mut counts = recorder.waiting_counts.lock();
            let count = counts.entry((owner, is_writer)).or_default();
            *count = count.strict_add_signed(change);
            *count
        };
        if change_waiting_count(1) <= client_count / 3 {
            act(&mut session, owner, &key);
        } else {
            recorder.topology.request_refresh();
        }
        change_waiting_count(-1);
    }
}

pub fn run_reader(recorder: &Recorder) {
    run_client(recorder, false, READER_COUNT, |session, owner, key| {
        session.execute_steps(owner, &[key.create_step(Operation::Read, rand::random())]);
    });
}

pub fn run_writer(recorder: &Recorder) {
    run_client(recorder, true, WRITER_COUNT, |session, owner, key| {
        match rand::random_range(0..100) {
            0..20 => write_with_request_id(session, key),
            20..28 => repeat_old_request(session),
            28..30 => misuse_request_id(session, key),
            30..40 => send_pipeline(session, owner, key),
            40..55 if key.kind == KeyKind::String => compare_and_swap(session, owner, key),
            _ => drop(session.execute_steps(
                owner,
                &[key.create_step(choose_write(recorder, key), rand::random())],
            )),
        }
    });
}

fn choose_write(recorder: &Recorder, key: &Key) -> Operation {
    let value = recorder.allocate_id();
    match (key.kind, rand::random_range(0..20)) {
        _ if key.has_erase_block && rand::random_ratio(1, 5) => Operation::Unblock,
        (KeyKind::Counter, 0) => Operation::Delete,
        (KeyKind::Counter, _) => Operation::Increment,
        (_, 0..6) => Operation::Delete,
        (KeyKind::String | KeyKind::Pair, 6..8) => Operation::WriteIfAbsent { value },
        (KeyKind::String, 8..10) => Operation::Swap { value },
        (KeyKind::String, 10..14) => Operation::WriteExpiring {
            value,
            ttl_us: rand::random_range(50..MAX_TTL.as_millis() as u64) * 1000,
        },
        _ => Operation::Write { value },
    }
}

fn create_timed_id(unix_ms: u64) -> String {
    uuid::Builder::from_unix_timestamp_millis(unix_ms, &rand::random()).into_uuid().to_string()
}

fn write_with_request_id(session: &mut Session<'_>, key: &Key) {
    let recorder = session.recorder;
    let operation = match choose_write(recorder, key) {
        // ONCE refuses a command that replies with a stored value.
        Operation::Swap { value } => Operation::Write { value },
        // It also refuses TIERKV UNBLOCK.
        Operation::Unblock => Operation::Delete,
        operation => operation,
    };
    let request_id = recorder.allocate_id();
    let now_ms =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let id_text = if rand::random() {
        create_timed_id(now_ms)
    } else {
        format!("{}-{request_id}", recorder.key_prefix)
    };
    let use_variant = operation != Operation::Delete && rand::random();
    let step = key.create_step(operation, use_variant).add_request_id(request_id, &id_text);
    let mut is_uncertain = false;
    for _ in 0..MAX_ATTEMPT_COUNT {
        match session.execute_step(&step).outcome {
            Outcome::Completed(_) => {
                if is_uncertain {
                    recorder.increment_count("uncertain writes resolved by a repeat");
                }
                return recorder.repeatable_steps.lock().push(step);
            }
            outcome => is_uncertain |= outcome != Outcome::Refused,
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn repeat_old_request(session: &mut Session<'_>) {
    let step = session.recorder.repeatable_steps.lock().choose(&mut rand::rng()).cloned();
    if step.is_some_and(|step| matches!(session.execute_step(&step).outcome, Outcome::Completed(_)))
    {
        session.recorder.increment_count("late repeats");
    }
}

/// Sends a delete with an expired ID, or with the ID of another command. If it applied, the history would show it.
fn misuse_request_id(session: &mut Session<'_>, key: &Key) {
    let recorder = session.recorder;
    let is_other_command =
        |step: &Step| step.commands.len() == 1 && step.operation != Operation::Delete;
    let earlier = recorder.repeatable_steps.lock().choose(&mut rand::rng()).cloned();
    let (key, id_text) = match earlier.filter(|step| is_other_command(step) && rand::random()) {
        Some(step) => (step.key, step.commands[0][2].clone()),
        None => (key.clone(), create_timed_id(EXPIRED_ID_TIME_MS).into_bytes()),
    };
    let name = key.name.as_bytes();
    match session.execute_command(key.slot, &[b"ONCE", name, &id_text, b"DEL", name]) {
        None => {}
        Some(Reply::Error(_)) => recorder.increment_count("misused request IDs refused"),
        Some(reply) => recorder.report_protocol_error(format!(
            "a reused or expired ID on key {} got {reply:?}",
            key.index
        )),
    }
}

fn send_pipeline(session: &mut Session<'_>, owner: SocketAddr, key: &Key) {
    let recorder = session.recorder;
    let choose_operation = |_| {
        if rand::rng().random_ratio(1, 3) { Operation::Read } else { choose_write(recorder, key) }
    };
    let steps: Vec<_> = (0..3)
        .map(choose_operation)
        .map(|operation| key.create_step(operation, rand::random()))
        .collect();
    let events = session.execute_steps(owner, &steps);
    let is_resent =
        |event: &Event| event.note.ends_with(" MOVED") || event.note.ends_with(" TRYAGAIN");
    if let Some(first) = events.iter().position(is_resent) {
        recorder.increment_count("pipelines with MOVED or TRYAGAIN");
        let may_have_run = |event: &&Event| {
            matches!(event.outcome, Outcome::Completed(_) | Outcome::Indeterminate)
        };
        if let Some(later) = events[first..].iter().find(may_have_run) {
            recorder.report_protocol_error(format!(
                "a pipeline ran [{later}] after [{}]",
                events[first]
            ));
        }
    }
}

fn compare_and_swap(session: &mut Session<'_>, owner: SocketAddr, key: &Key) {
    session.recorder.watch_oracle.lock().start_watch(&key.name);
    let watch = super::create_command(&[b"WATCH", key.name.as_bytes()]);
    if let [(Reply::Simple(_), _)] = &session.exchange(owner, key.slot, &[&watch]).replies[..]
        && let read = session.execute_steps(owner, &[key.create_step(Operation::Read, false)])
        && let Outcome::Completed(Response::Value(expected)) = read[0].outcome
    {
        let operation =
            Operation::CompareAndSwap { expected, value: session.recorder.allocate_id() };
        let event = session.execute_steps(owner, &[key.create_step(operation, false)]).remove(0);
        if event.outcome == Outcome::Completed(Response::Flag(true)) {
            session.recorder.watch_oracle.lock().record_commit(&key.name, event.end_us);
        }
        if matches!(event.outcome, Outcome::Completed(_)) {
            return;
        }
    }
    // A WATCH that is still active would abort this connection's next transaction.
    session.close_connection(owner);
}
