//! Drives a pipeline with random outcomes from owners that follow F5, and checks the order of all effects.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SLOT_COUNT: usize = 3;
const READ_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_REPLY_BYTES: u32 = 3000;

struct Node {
    random: StdRng,
    now: Instant,
    /// The probability of each refusal.
    fault_probability: f64,
    credit_bytes: usize,
}

/// The payload of a command is its number.
impl Environment<u64> for Node {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_read_timeout(&self) -> Duration {
        READ_TIMEOUT
    }

    fn get_credit_limits(&self) -> CreditLimits {
        let total_bytes = self.credit_bytes;
        CreditLimits {
            total_bytes,
            urgent_bytes: total_bytes,
            leading_bytes: 1,
            max_reply_bytes: 1 << 20,
        }
    }

    fn check_command(&mut self, _: &mut Command<u64>) -> Check {
        if self.random.random_bool(self.fault_probability / 4.0) {
            Check::Pending
        } else {
            Check::Passed
        }
    }

    fn find_destination(&mut self, _: u16, _: Access) -> Result<Destination, Refusal> {
        let link_id = self.random.random_range(0..3);
        let destination = Destination {
            link_id,
            epoch: 1,
            round_trip_time: Duration::ZERO,
            has_streams: link_id > 0,
        };
        if self.random.random_bool(self.fault_probability) {
            Err(Refusal::Unreachable)
        } else {
            Ok(destination)
        }
    }
}

type Response = (Batch, CommandNumber, Result<usize, Refusal>);

struct Run {
    node: Node,
    pipeline: Pipeline<u64>,
    /// The slot and the final result of each command. A reply is the number of writes that it saw.
    results: Vec<(usize, Option<Result<usize, Failure>>)>,
    answered_count: usize,
    /// The applied writes of each slot.
    logs: [Vec<CommandNumber>; SLOT_COUNT],
    /// By stream number, the outcomes that are in transit.
    outcomes: BTreeMap<u64, VecDeque<Response>>,
    /// With their stream numbers.
    accepted: BTreeSet<(u64, CommandNumber)>,
}

impl Run {
    fn new(seed: u64, fault_probability: f64, credit_bytes: usize) -> Self {
        let node = Node {
            random: StdRng::seed_from_u64(seed),
            now: Instant::now(),
            fault_probability,
            credit_bytes,
        };
        let (pipeline, results, logs, outcomes, accepted) = Default::default();
        Self { node, pipeline, results, answered_count: 0, logs, outcomes, accepted }
    }

    fn add_command(&mut self, slot: usize, access: Access) {
        self.pipeline.add_command(Command::new(
            slot as u16,
            access,
            self.node.now,
            self.node.now,
            self.results.len() as u64,
        ));
        self.results.push((slot, None));
    }

    fn dispatch_commands(&mut self) {
        let old_credit_bytes = self.pipeline.credit.reserved_bytes;
        self.pipeline.dispatch_commands(&mut self.node);
        let max_bytes =
            old_credit_bytes.max(self.node.credit_bytes) + MAX_REPLY_BYTES as usize * 17 / 16;
        assert!(self.pipeline.get_credit_bytes() <= max_bytes);
        while let Some(batch) = self.pipeline.take_batch() {
            assert_eq!(self.pipeline.list_commands(&batch).count(), batch.command_count);
            assert!(batch.link_id > 0 || !self.outcomes.contains_key(&batch.stream_number));
            self.execute_batch(batch);
        }
        while let Some((number, failure)) = self.pipeline.take_failure() {
            assert!(self.results[number as usize].1.replace(Err(failure)).is_none());
        }
        let results = self.results[self.answered_count..].iter();
        let results = Vec::from_iter(results.map_while(|(_, result)| result.as_ref()));
        let (time, has_failure) = (self.node.now, results.iter().any(|result| result.is_err()));
        self.answered_count += results.len();
        let release = Release { time, wait_end_time: None, has_failure };
        let is_answered = |number: &u64| *number < self.answered_count as u64;
        self.pipeline.remove_answered(release, READ_TIMEOUT, is_answered);
    }

    fn execute_batch(&mut self, batch: Batch) {
        let (random, stream_number) = (&mut self.node.random, batch.stream_number);
        for (number, command) in self.pipeline.list_commands(&batch) {
            let log = &mut self.logs[usize::from(command.slot)];
            let outcome = if random.random_bool(self.node.fault_probability)
                || command
                    .predecessor
                    .is_some_and(|number| !self.accepted.contains(&(stream_number, number)))
            {
                let reply_bytes = random.random_range(0..MAX_REPLY_BYTES);
                let refusals = [
                    Refusal::NoOwner { epoch: 0 },
                    Refusal::NoCredit { reply_bytes },
                    Refusal::Expired,
                    Refusal::Retry,
                ];
                Err(*refusals.choose(random).unwrap())
            } else {
                self.accepted.insert((stream_number, number));
                log.extend(command.access.is_write().then_some(number));
                Ok(log.len())
            };
            self.outcomes.entry(stream_number).or_default().push_back((batch, number, outcome));
        }
    }

    /// Returns false if no outcome is in transit.
    fn deliver_outcome(&mut self) -> bool {
        let mut streams =
            Vec::from_iter(self.outcomes.values_mut().filter(|outcomes| !outcomes.is_empty()));
        let index = self.node.random.random_range(0..streams.len().max(1));
        let Some((batch, number, outcome)) =
            streams.get_mut(index).and_then(|outcomes| outcomes.pop_front())
        else {
            return false;
        };
        match outcome {
            _ if !self.pipeline.is_in_flight(&batch, number) => {}
            Err(refusal) => self.pipeline.refuse_command(number, refusal, self.node.now),
            Ok(reply) if self.pipeline.try_finish_command(number, true, self.node.now) => {
                assert!(self.results[number as usize].1.replace(Ok(reply)).is_none());
            }
            Ok(_) => {}
        }
        true
    }

    /// Runs until all commands are answered. Time advances only to the pipeline's own deadlines.
    fn finish_commands(&mut self) {
        for _ in 0..100_000 {
            self.dispatch_commands();
            if self.pipeline.is_empty() {
                return;
            } else if !self.deliver_outcome() {
                self.node.now =
                    self.pipeline.get_next_deadline(READ_TIMEOUT).expect("the pipeline is stuck");
            }
        }
        panic!("the pipeline makes no progress");
    }
}

#[test]
fn random_outcomes_keep_the_order_of_each_slot() {
    let (mut reply_count, mut failure_count) = (0, 0);
    for seed in 0..3000 {
        let mut run = Run::new(
            seed,
            [0.02, 0.2, 0.6][seed as usize % 3],
            [0, 4000, 1 << 20, 1 << 20][seed as usize % 4],
        );
        for _ in 0..150 {
            let random = &mut run.node.random;
            let accesses =
                [Access::PlainRead, Access::Query, Access::Write, Access::ReturningWrite];
            let (slot, access) =
                (random.random_range(0..SLOT_COUNT), *accesses.choose(random).unwrap());
            match random.random_range(0..10) {
                0..2 => run.add_command(slot, access),
                2..5 => run.dispatch_commands(),
                5..8 => drop(run.deliver_outcome()),
                _ => {
                    run.node.now += Duration::from_millis(*[1, 10, 10, 500].choose(random).unwrap())
                }
            }
        }
        run.node.fault_probability = 0.0;
        run.finish_commands();
        for (number, (slot, result)) in (0..).zip(&run.results) {
            let log = &run.logs[*slot];
            assert!(log.is_sorted_by(|left, right| left < right), "seed {seed}");
            match result.as_ref().unwrap() {
                Ok(reply) => {
                    assert_eq!(*reply, log.partition_point(|write| *write <= number), "seed {seed}")
                }
                Err(_) => assert!(!log.contains(&number), "seed {seed}"),
            }
            *if result.as_ref().unwrap().is_ok() {
                &mut reply_count
            } else {
                &mut failure_count
            } += 1;
        }
        let Pipeline { slots, streams, waiting_by_slot, failed_writes, .. } = &run.pipeline;
        assert!(
            slots.is_empty()
                && streams.is_empty()
                && waiting_by_slot.is_empty()
                && failed_writes.is_empty()
        );
        assert_eq!(run.pipeline.get_credit_bytes(), 0);
    }
    assert!(reply_count > 10_000 && failure_count > 1000, "{reply_count} and {failure_count}");
}

#[test]
fn write_is_sent_before_the_outcome_of_the_previous_one() {
    let mut run = Run::new(0, 0.0, 0);
    while run.pipeline.streams.iter().all(|(_, stream)| !stream.is_open) {
        run.finish_commands();
        run.add_command(0, Access::Write);
        run.dispatch_commands();
    }
    run.add_command(0, Access::Write);
    run.dispatch_commands();
    assert_eq!((run.logs[0].len(), run.answered_count), (run.results.len(), run.results.len() - 2));
}

#[test]
fn write_that_finds_no_owner_fails_the_later_writes_until_its_reply() {
    let mut run = Run::new(0, 1.0, 0);
    for delay in [Duration::from_millis(1990), Duration::ZERO] {
        run.add_command(0, Access::Write);
        while !run.pipeline.has_unrouted_command() {
            run.pipeline.request_pass();
            run.dispatch_commands();
        }
        run.node.now += delay;
    }
    (run.node.now, run.node.fault_probability) = (run.node.now + Duration::from_millis(10), 0.0);
    run.finish_commands();
    run.add_command(0, Access::Write);
    run.finish_commands();
    assert_eq!(run.logs[0], [2]);
}

#[test]
fn wait_for_credit_does_not_restore_the_time_without_an_owner() {
    for (unrouted_ms, expected_ms) in [(0, Some(1440)), (1000, Some(440))] {
        let mut run = Run::new(0, 0.0, 1 << 20);
        run.add_command(0, Access::PlainRead);
        let mut refuse_after = |delay_ms, refusal| {
            run.pipeline.dispatch_commands(&mut run.node);
            run.pipeline.take_batch().expect("the read was sent");
            run.pipeline.refuse_command(0, refusal, run.node.now);
            run.node.now += Duration::from_millis(delay_ms);
        };
        (0..=unrouted_ms / 10).for_each(|_| refuse_after(10, Refusal::NoOwner { epoch: 1 }));
        refuse_after(200, Refusal::NoCredit { reply_bytes: 1024 });
        run.pipeline.dispatch_commands(&mut run.node);
        let command = run.pipeline.get_command(0);
        let (_, timeout) = run.pipeline.get_owner_timeouts(command, READ_TIMEOUT, run.node.now);
        assert_eq!(timeout.map(|timeout| timeout.as_millis()), expected_ms);
    }
}

#[test]
fn read_that_its_owner_keeps_refusing_fails_at_its_deadline() {
    let refusals = [Refusal::NoCredit { reply_bytes: 1000 }, Refusal::Retry];
    for (access, timeout_ms) in [(Access::PlainRead, 1650), (Access::Query, 2000)] {
        for refusal in refusals {
            let mut run = Run::new(0, 0.0, 1 << 20);
            let deadline = run.node.now + Duration::from_millis(timeout_ms);
            run.add_command(0, access);
            run.dispatch_commands();
            while !run.pipeline.is_empty() {
                assert!(run.node.now < deadline, "{access:?} is repeated after {refusal:?}");
                run.outcomes.clear();
                run.node.now += Duration::from_millis(50);
                run.pipeline.refuse_command(0, refusal, run.node.now);
                run.dispatch_commands();
            }
            assert_eq!(run.node.now, deadline);
            assert!(matches!(run.results[0].1, Some(Err(_))));
        }
    }
}

#[test]
fn write_that_is_overtaken_again_waits_before_its_next_attempt() {
    let mut run = Run::new(0, 0.0, 0);
    run.add_command(0, Access::Write);
    for _ in 0..2 {
        run.pipeline.dispatch_commands(&mut run.node);
        run.pipeline.take_batch().expect("the write was sent");
        run.pipeline.refuse_command(0, Refusal::Overtaken { needs_hold: false }, run.node.now);
    }
    run.pipeline.dispatch_commands(&mut run.node);
    assert!(run.pipeline.take_batch().is_none());
    run.finish_commands();
    assert_eq!(run.logs[0], [0]);
}

/// Each read has credit only once the previous one has ended, and no owner answers.
#[test]
fn late_attempts_at_silent_owners_do_not_add_up() {
    let mut run = Run::new(0, 0.0, 0);
    let start_time = run.node.now;
    (0..100).for_each(|index| run.add_command(index % SLOT_COUNT, Access::PlainRead));
    while !run.pipeline.is_empty() {
        run.dispatch_commands();
        run.outcomes.clear();
        let deadline = run.pipeline.get_next_deadline(READ_TIMEOUT);
        run.node.now = run.node.now.max(deadline.unwrap_or(start_time));
    }
    assert!(run.node.now - start_time < Duration::from_secs(2), "{:?}", run.node.now - start_time);
}
