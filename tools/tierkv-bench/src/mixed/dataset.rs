//! What all threads know about the rows of a workload.

use super::history::RowHistory;
use super::key::{Key, KeyId, PARTNER_BIT};
use super::popularity::Popularity;
use super::table::Table;
use super::workload::Workload;
use super::{hash_integer, reduce_hash};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RowId {
    pub table_index: u8,
    pub row: u32,
}

impl RowId {
    /// Returns the other row of a transaction on this one.
    pub fn get_partner(self) -> Self {
        Self { row: self.row ^ PARTNER_BIT, ..self }
    }
}

/// The rows that one of the generator's threads writes.
#[derive(Clone, Copy)]
pub struct Partition {
    pub index: usize,
    pub count: usize,
}

impl Partition {
    #[inline]
    pub fn contains(self, row: u32) -> bool {
        reduce_hash(hash_integer((row & !PARTNER_BIT).into()), self.count) == self.index
    }
}

pub struct Dataset {
    tables: Vec<(Table, Popularity, Vec<RowHistory>)>,
}

impl Dataset {
    pub fn new(workload: &Workload) -> Self {
        let tables = workload.tables.iter().enumerate().map(|(index, spec)| {
            let histories =
                (0..spec.row_count + spec.spare_row_count).map(|_| RowHistory::default());
            (
                Table::new(spec.clone(), workload.seed, index),
                Popularity::new(spec),
                histories.collect(),
            )
        });
        Self { tables: tables.collect() }
    }

    #[inline]
    pub fn get_table(&self, table_index: u8) -> &Table {
        &self.tables[usize::from(table_index)].0
    }

    #[inline]
    pub fn get_popularity(&self, table_index: u8) -> &Popularity {
        &self.tables[usize::from(table_index)].1
    }

    #[inline]
    pub fn get_history(&self, id: RowId) -> &RowHistory {
        &self.tables[usize::from(id.table_index)].2[id.row as usize]
    }

    #[inline]
    pub fn create_key(&self, id: RowId) -> Key {
        self.get_table(id.table_index).key_format.create_key(KeyId::from_row(id.row))
    }

    pub fn is_hot(&self, id: RowId) -> bool {
        id.row < self.get_table(id.table_index).spec.hot_row_count
    }

    /// Iterates over the rows that are loaded.
    pub fn iterate_rows(&self) -> impl Iterator<Item = RowId> {
        self.tables.iter().zip(0..).flat_map(|((table, ..), table_index)| {
            (0..table.spec.row_count).map(move |row| RowId { table_index, row })
        })
    }
}
