//! The sequential model of two collections.

use std::rc::Rc;

use super::command::compute_value;
use super::{Action, Command, ERASED, KEY_COUNT, Kind, OTHER_TEXT, Request};
use crate::row_search::Model;

/// The value, which is 0 in a set or list, and the member.
type Entry = [i64; 2];

#[derive(Clone, Default, Hash)]
struct Collection {
    /// A sorted set is ordered by value and member, and a set or hash by member.
    entries: Rc<Vec<Entry>>,
    expiry_ms: Option<u64>,
    is_blocked: bool,
}

#[derive(Clone, Default, Hash)]
pub(super) struct State([Collection; KEY_COUNT]);

fn list_numbers(kind: Kind, entries: &[Entry]) -> Vec<i64> {
    match kind {
        Kind::SortedSet | Kind::Hash => {
            entries.iter().flat_map(|&[value, member]| [member, value]).collect()
        }
        Kind::Set | Kind::List | Kind::Bitmap | Kind::HyperLogLog => {
            entries.iter().map(|&[_, member]| member).collect()
        }
    }
}

impl Collection {
    fn find_index(&self, member: i64) -> Option<usize> {
        self.entries.iter().position(|entry| entry[1] == member)
    }

    fn get_value(&self, member: i64) -> i64 {
        self.find_index(member).map_or(0, |index| self.entries[index][0])
    }

    /// Returns the number of removed entries. `is_removed` gets the index and the entry.
    fn remove_entries(&mut self, is_removed: impl Fn(usize, Entry) -> bool) -> i64 {
        let old_count = self.entries.len();
        let kept =
            self.entries.iter().enumerate().filter(|(index, entry)| !is_removed(*index, **entry));
        self.entries = Rc::new(kept.map(|(_, entry)| *entry).collect());
        (old_count - self.entries.len()) as i64
    }

    fn remove_members(&mut self, first: i64, count: i64) -> i64 {
        self.remove_entries(|_, [_, member]| (first..first + count).contains(&member))
    }

    /// A list gets `added` at its tail. Any other kind must lack their members.
    fn add_entries(&mut self, kind: Kind, added: impl IntoIterator<Item = Entry>) {
        let entries = Rc::make_mut(&mut self.entries);
        entries.extend(added);
        match kind {
            Kind::SortedSet | Kind::Set | Kind::Bitmap | Kind::HyperLogLog => entries.sort(),
            Kind::Hash => entries.sort_by_key(|entry| entry[1]),
            Kind::List => {}
        }
    }

    fn insert_members(&mut self, kind: Kind, first: i64, count: i64, salt: i64) -> i64 {
        let added = (first..first + count).map(|member| match kind {
            Kind::SortedSet | Kind::Hash => [compute_value(member, salt), member],
            Kind::Set | Kind::List | Kind::Bitmap | Kind::HyperLogLog => [0, member],
        });
        if kind != Kind::List {
            let replaced_count = self.remove_members(first, count);
            self.add_entries(kind, added);
            return count - replaced_count;
        } else if salt % 2 == 0 {
            Rc::make_mut(&mut self.entries).splice(..0, added.rev());
        } else {
            self.add_entries(kind, added);
        }
        self.entries.len() as i64
    }
}

impl State {
    /// Returns the numbers of the reply, or `None` for one of any content. A pop removes the entry at `pop_index`.
    fn apply_command(
        &mut self,
        kind: Kind,
        command: Command,
        clock_ms: u64,
        pop_index: usize,
    ) -> Option<Vec<i64>> {
        let [this, other] =
            self.0.get_disjoint_mut([command.key, 1 - command.key]).expect("the key is 0 or 1");
        let length = this.entries.len();
        let number = match command.action {
            action if kind == Kind::HyperLogLog && action.is_read() => length as i64,
            Action::Insert { first, count, salt } if kind == Kind::HyperLogLog => {
                this.insert_members(kind, first, count, salt).min(1)
            }
            Action::ReadAll if kind == Kind::Bitmap && length == 0 => 0,
            Action::ReadAll => return Some(list_numbers(kind, &this.entries)),
            Action::CountMembers => length as i64,
            Action::FindMember { member } => match kind {
                Kind::Set | Kind::Bitmap | Kind::HyperLogLog => {
                    this.find_index(member).is_some().into()
                }
                Kind::List => this.find_index(member).unwrap_or(0) as i64,
                Kind::SortedSet | Kind::Hash => this.get_value(member),
            },
            Action::CountScores { min, max } => {
                this.entries.iter().filter(|[score, _]| (min..=max).contains(score)).count() as i64
            }
            Action::Insert { first, count, salt } if kind == Kind::Bitmap => {
                let added_count = this.insert_members(kind, first, count, salt);
                // SETBIT returns the old bit, and BITFIELD the new ones.
                return Some(if count == 1 {
                    vec![1 - added_count]
                } else {
                    vec![1; count as usize]
                });
            }
            Action::Insert { first, count, salt } => this.insert_members(kind, first, count, salt),
            Action::Remove { first, count } => this.remove_members(first, count),
            Action::Increment { member } => {
                let value = this.get_value(member) + 1;
                this.remove_members(member, 1);
                this.add_entries(kind, [[value, member]]);
                value
            }
            Action::Trim { count } if kind == Kind::List => {
                this.remove_entries(|index, _| index >= count);
                OTHER_TEXT
            }
            Action::Trim { count } => this.remove_entries(|index, _| index + count < length),
            Action::RemoveScores { min, max } => {
                this.remove_entries(|_, [score, _]| (min..=max).contains(&score))
            }
            Action::Pop if length == 0 && kind == Kind::SortedSet => return Some(Vec::new()),
            Action::Pop | Action::Copy | Action::Move { .. } | Action::SetExpiry { .. }
                if length == 0 =>
            {
                0
            }
            Action::Pop => {
                return Some(list_numbers(
                    kind,
                    &[Rc::make_mut(&mut this.entries).remove(pop_index)],
                ));
            }
            Action::Move { .. } if kind == Kind::List => {
                let entry = Rc::make_mut(&mut this.entries).remove(0);
                other.add_entries(kind, [entry]);
                entry[1]
            }
            Action::Move { member } => {
                let moved_count = this.remove_members(member, 1);
                other.insert_members(kind, member, moved_count, 0);
                moved_count
            }
            Action::Copy => {
                *other = Collection { is_blocked: other.is_blocked, ..this.clone() };
                1
            }
            Action::Rename if length == 0 => OTHER_TEXT,
            Action::Rename => {
                (other.entries, other.expiry_ms) =
                    (std::mem::take(&mut this.entries), this.expiry_ms);
                OTHER_TEXT
            }
            Action::Store => {
                (other.entries, other.expiry_ms) = (this.entries.clone(), None);
                length as i64
            }
            Action::SetExpiry { expiry_ms } => {
                // A key is readable in the millisecond of its expiry, unless the command sets that time then.
                let expiry_ms =
                    expiry_ms.map(|time_ms| if time_ms == clock_ms { 0 } else { time_ms });
                std::mem::replace(&mut this.expiry_ms, expiry_ms).or(expiry_ms).is_some().into()
            }
            Action::Delete => this.remove_entries(|_, _| true).min(1),
            Action::Erase { starts_block } => {
                *this = Collection { is_blocked: starts_block, ..Collection::default() };
                return None;
            }
            Action::Unblock => {
                this.is_blocked = false;
                return None;
            }
        };
        Some(vec![number])
    }

    /// Returns the state after `request`, unless its reply differs from `reply`.
    fn try_request(
        &self,
        request: &Request,
        clock_ms: u64,
        reply: Option<&[i64]>,
        pop_index: usize,
    ) -> Option<Self> {
        let (mut state, mut rest, mut is_match) = (self.clone(), reply.unwrap_or_default(), true);
        let failed_script = request.script.as_ref().filter(|script| script.fails);
        let undone_indexes = failed_script.map_or(0..0, |script| script.indexes.clone());
        let mut savepoint = None;
        for (index, &command) in request.commands.iter().enumerate() {
            if undone_indexes.contains(&index) {
                savepoint.get_or_insert_with(|| state.clone());
            }
            let expected = state.apply_command(request.kind, command, clock_ms, pop_index);
            if state
                .0
                .iter()
                .any(|collection| collection.is_blocked && !collection.entries.is_empty())
            {
                return reply.is_none_or(|reply| reply == [ERASED]).then(|| self.clone());
            }
            state = state.apply_expiry(clock_ms);
            if let Some(savepoint) = savepoint.take_if(|_| index + 1 == undone_indexes.end) {
                state = savepoint;
                is_match &= rest.split_off_first() == Some(&OTHER_TEXT);
            }
            if undone_indexes.contains(&index) {
                continue;
            }
            let length = expected.as_ref().map_or(1, Vec::len);
            let mut actual = rest.split_off(..length).unwrap_or_default().to_vec();
            match (command.action, request.kind) {
                (Action::ReadAll, Kind::Set) => actual.sort_unstable(),
                (Action::ReadAll, Kind::Hash) => actual.as_chunks_mut::<2>().0.sort_unstable(),
                _ => {}
            }
            is_match &= expected.map_or(actual != [ERASED], |expected| expected == actual);
        }
        (reply.is_none() || (is_match && rest.is_empty())).then_some(state)
    }
}

impl Model for State {
    type Operation = Request;

    fn list_expiry_times(&self) -> impl Iterator<Item = u64> {
        self.0.iter().filter_map(|collection| collection.expiry_ms)
    }

    fn apply_expiry(&self, clock_ms: u64) -> Self {
        Self(self.0.clone().map(|collection| {
            let is_expired = collection.expiry_ms.is_some_and(|time_ms| time_ms < clock_ms);
            match is_expired || collection.entries.is_empty() {
                true => Collection { is_blocked: collection.is_blocked, ..Collection::default() },
                false => collection,
            }
        }))
    }

    fn list_results(&self, request: &Request, clock_ms: u64, reply: Option<&[i64]>) -> Vec<Self> {
        let Command { key, action } = request.commands[0];
        let pop_indexes = match (request.kind, action, reply) {
            (Kind::Set, Action::Pop, None) => 0..self.0[key].entries.len().max(1),
            (Kind::Set, Action::Pop, Some(&[member])) => {
                let index = self.0[key].find_index(member).unwrap_or(0);
                index..index + 1
            }
            _ => 0..1,
        };
        pop_indexes.filter_map(|index| self.try_request(request, clock_ms, reply, index)).collect()
    }
}
