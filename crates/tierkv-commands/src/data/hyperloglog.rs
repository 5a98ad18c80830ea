//! `PFADD`, `PFCOUNT` and `PFMERGE`. `PFCOUNT` is a read: it uses a cached count, but stores none.

mod encoding;
mod estimator;

use std::cmp::Reverse;

use smallvec::SmallVec;
use tierkv_format::RecordRef;

use self::encoding::{REGISTER_COUNT, Register, Sketch, encode_registers};
use self::estimator::{Histogram, compute_register};
use super::{OldValue, WriteContext, check_input_length, get_string};
use crate::error::CommandResult;
use crate::reply::ReplyWriter;

fn get_sketch(record: Option<RecordRef<'_>>) -> CommandResult<Option<Sketch<'_>>> {
    get_string(record)?.map(Sketch::parse).transpose()
}

/// Returns the nonzero registers of the union of `records`.
fn merge_sketches<'a>(
    records: impl Iterator<Item = RecordRef<'a>> + Clone,
) -> CommandResult<impl Iterator<Item = Register>> {
    check_input_length(records.clone().map(RecordRef::get_value_length).sum())?;
    let mut ranks = vec![0; REGISTER_COUNT];
    for sketch in records.filter_map(|record| get_sketch(Some(record)).transpose()) {
        sketch?.visit_registers(|Register { index, rank }| {
            ranks[usize::from(index)] = rank.max(ranks[usize::from(index)]);
        })?;
    }
    let registers = (0..).zip(ranks).map(|(index, rank)| Register { index, rank });
    Ok(registers.filter(|register| register.rank > 0))
}

/// Raises the registers of `old` to at least `additions`. Returns whether it created or changed the key.
fn raise_registers(
    context: &mut WriteContext<'_>,
    old: &OldValue,
    additions: &[Register],
) -> CommandResult<bool> {
    let mut old_registers = Vec::new();
    match get_sketch(old.view())? {
        Some(sketch) if sketch.is_dense() => {
            let mut editor = sketch.raise_dense_registers(additions);
            context.edit_string(old, &mut editor)?;
            return Ok(editor.has_changes());
        }
        Some(sketch) => sketch.visit_registers(|register| old_registers.push(register))?,
        None => {}
    }
    let mut registers = [&old_registers, additions].concat();
    registers.sort_by_key(|register| (register.index, Reverse(register.rank)));
    registers.dedup_by_key(|register| register.index);
    let is_changed = !old.is_present() || registers != old_registers;
    if is_changed {
        context.update_string(old, &encode_registers(&registers))?;
    } else {
        context.keep_value(context.arguments.get(1), old);
    }
    Ok(is_changed)
}

/// `PFADD`
pub(crate) fn add_elements(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let old = context.load_old_value()?;
    let additions: SmallVec<[_; 8]> =
        context.arguments.skip(2).iter().map(compute_register).collect();
    writer.write_integer(raise_registers(context, &old, &additions)?.into());
    Ok(())
}

/// `PFMERGE`. The destination is also a source.
pub(crate) fn store_union(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let values = context.load_keys(context.arguments.skip(1))?;
    let additions = Vec::from_iter(merge_sketches(values.iter().filter_map(OldValue::view))?);
    raise_registers(context, &values[0], &additions)?;
    writer.write_ok();
    Ok(())
}

/// `PFCOUNT`
pub(crate) fn count_elements(
    records: &[Option<RecordRef<'_>>],
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let mut histogram = Histogram::new();
    let add_register = |register| histogram.add_register(register);
    if records.len() > 1 {
        merge_sketches(records.iter().flatten().copied())?.for_each(add_register);
    } else if let Some(sketch) = get_sketch(records[0])? {
        if let Some(count) = sketch.get_cached_count() {
            writer.write_integer(count);
            return Ok(());
        }
        sketch.visit_registers(add_register)?;
    }
    writer.write_integer(histogram.estimate_count());
    Ok(())
}
