//! The sequential model of a hash with expiry times.

use super::operation::list_other_fields;
use super::{FIELD_COUNT, RowOperation};
use crate::row_search::Model;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Field {
    value: i64,
    expiry_ms: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Row {
    fields: [Option<Field>; FIELD_COUNT],
    expiry_ms: Option<u64>,
}

impl Model for Row {
    type Operation = RowOperation;

    fn list_expiry_times(&self) -> impl Iterator<Item = u64> {
        self.fields.iter().flatten().filter_map(|field| field.expiry_ms).chain(self.expiry_ms)
    }

    /// Returns the row without the data whose expiry time is before `clock_ms`.
    fn apply_expiry(&self, clock_ms: u64) -> Self {
        let is_alive = |expiry_ms: Option<u64>| expiry_ms.is_none_or(|time_ms| time_ms >= clock_ms);
        let fields = self.fields.map(|field| field.filter(|field| is_alive(field.expiry_ms)));
        match is_alive(self.expiry_ms) && fields.iter().any(Option::is_some) {
            true => Self { fields, ..*self },
            false => Self::default(),
        }
    }

    fn list_results(
        &self,
        operation: &RowOperation,
        clock_ms: u64,
        reply: Option<&[i64]>,
    ) -> Vec<Self> {
        let mut operation = *operation;
        // Data is readable in the millisecond of its expiry, unless the command sets that time then.
        if let Some(expiry_ms) = operation.get_expiry_mut().filter(|ms| **ms == clock_ms) {
            *expiry_ms = 0;
        }
        let (row, expected) = self.apply_operation(operation);
        let is_match = match (operation, reply) {
            // HPEXPIREAT replies 2 for a time that elapses before its evaluation, and 1 before its commit.
            (RowOperation::SetFieldExpiry { .. }, Some([2])) => expected == [1],
            _ => reply.is_none_or(|reply| reply == expected),
        };
        Vec::from_iter(is_match.then(|| row.apply_expiry(clock_ms)))
    }
}

impl Row {
    /// Returns the next row, and the numbers of the reply.
    fn apply_operation(mut self, operation: RowOperation) -> (Self, Vec<i64>) {
        let is_present = self != Self::default();
        let values = self.fields.map(|field| field.unwrap_or_default().value);
        let reply = match operation {
            RowOperation::ReadRow => return (self, values.into()),
            RowOperation::ReadField { field } => values[field],
            RowOperation::SetField { field, value, expiry_ms } => {
                self.fields[field] = Some(Field { value, expiry_ms });
                1
            }
            RowOperation::IncrementField { field } => {
                self.fields[field].get_or_insert_default().value += 1;
                values[field] + 1
            }
            RowOperation::DeleteField { field } => self.fields[field].take().is_some().into(),
            RowOperation::SetFieldExpiry { field, expiry_ms } => {
                self.fields[field].as_mut().map_or(-2, |field| {
                    if replace_expiry(&mut field.expiry_ms, expiry_ms) { 1 } else { -1 }
                })
            }
            RowOperation::SetKeyExpiry { expiry_ms } => {
                (is_present && replace_expiry(&mut self.expiry_ms, expiry_ms)).into()
            }
            RowOperation::CountFields => self.fields.iter().flatten().count() as i64,
            RowOperation::DeleteOtherFields { kept_field } => list_other_fields(kept_field)
                .iter()
                .filter_map(|field| self.fields[*field].take())
                .count() as i64,
            RowOperation::DeleteKey => return (Self::default(), vec![is_present.into()]),
        };
        (self, vec![reply])
    }
}

/// Returns false if there was no TTL to remove.
fn replace_expiry(current_ms: &mut Option<u64>, expiry_ms: Option<u64>) -> bool {
    std::mem::replace(current_ms, expiry_ms).or(expiry_ms).is_some()
}
