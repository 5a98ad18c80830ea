//! Checks that a connection gets `NOWATCH` only where W10 and W11 allow it.

use std::collections::BTreeSet;

use crate::failure::Check;
use crate::resp::Reply;
use crate::world::World;

/// The reads that simulated clients send in a transaction.
const READ_COMMANDS: [&str; 3] = ["GET", "MGET", "HMGET"];

/// What one connection's commands and replies imply about its transaction.
#[derive(Default)]
pub(crate) struct WatchTracker {
    is_declared: bool,
    watched_keys: BTreeSet<String>,
    transaction_keys: Vec<String>,
    has_write: bool,
}

/// Call it before `commands` are sent.
pub(crate) fn register_watches(world: &World, commands: &[String]) {
    for keys in commands.iter().filter_map(|command| command.strip_prefix("WATCH ")) {
        keys.split(' ').for_each(|key| world.watch_oracle.lock().start_watch(key));
    }
}

impl WatchTracker {
    pub fn check_reply(
        &mut self,
        world: &World,
        command: &str,
        start_us: u64,
        (reply, end_us): &(Reply, u64),
    ) {
        if matches!(reply, Reply::Error(error) if error.starts_with("NOWATCH"))
            && !(command == "EXEC" && self.allows_refusal(world, start_us))
        {
            let message = format!("{command:.80} of {:?} got {reply:?}", self.transaction_keys);
            world.failures.report(Check::Reply, message);
        }
        let mut arguments = command.split(' ');
        match (arguments.next().unwrap_or_default(), reply) {
            ("CLIENT", Reply::Text(_)) if arguments.next() == Some("SETNAME") => {
                self.is_declared = arguments.any(|name| name.starts_with("tierkv-watch"));
            }
            ("WATCH", Reply::Text(_)) => self.watched_keys.extend(arguments.map(String::from)),
            ("EXEC" | "DISCARD" | "UNWATCH", _) => {
                for key in self.watched_keys.iter().filter(|_| matches!(reply, Reply::Array(_))) {
                    world.watch_oracle.lock().record_commit(key, *end_us);
                }
                *self = Self { is_declared: self.is_declared, ..Self::default() };
            }
            (name, Reply::Text(text)) if text == "QUEUED" => {
                self.has_write |= !READ_COMMANDS.contains(&name);
                self.transaction_keys.extend(arguments.next().map(String::from));
            }
            _ => {}
        }
    }

    fn allows_refusal(&self, world: &World, start_us: u64) -> bool {
        let may_lack_watch = |key: &String| {
            !self.watched_keys.contains(key)
                && world.watch_oracle.lock().may_have_lost_watch(key, start_us)
        };
        self.has_write
            && match self.is_declared {
                true => self.watched_keys.is_empty(),
                false => self.transaction_keys.iter().any(may_lack_watch),
            }
    }
}
