//! Encodes commands and transactions as one request for each slot.

use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};
use tierkv_commands::{Arguments, Command, CommandId, KeyRange, Protocol, ReplyWriter};
use tierkv_format::get_slot;

use crate::connection::Merge;
use crate::handlers::write::Script;

pub(super) type Parts = SmallVec<[(u16, Vec<u8>); 1]>;

const MULTI_REQUEST: &[u8] = b"*1\r\n$5\r\nMULTI\r\n";
const EXEC_REQUEST: &[u8] = b"*1\r\n$4\r\nEXEC\r\n";

fn append_request<'a>(output: &mut Vec<u8>, arguments: impl ExactSizeIterator<Item = &'a [u8]>) {
    let mut writer = ReplyWriter::new(output, Protocol::Resp2);
    writer.write_array_header(arguments.len());
    arguments.for_each(|argument| writer.write_bulk(argument));
}

pub(super) fn encode_command(slot: u16, arguments: Arguments<'_>) -> Parts {
    let mut request = Vec::with_capacity(arguments.get_size_bytes() + 32);
    append_request(&mut request, arguments.iter());
    smallvec![(slot, request)]
}

/// Encodes a transaction whose keys are all in `slot`.
pub(super) fn encode_transaction(slot: u16, script: &Script) -> Parts {
    let mut request = MULTI_REQUEST.to_vec();
    if let Some((key, id)) = &script.once {
        append_request(&mut request, [b"ONCE", &key.bytes[..], id].into_iter());
    }
    for (_, arguments) in script.list_commands() {
        append_request(&mut request, arguments.iter());
    }
    request.extend_from_slice(EXEC_REQUEST);
    smallvec![(slot, request)]
}

/// Divides a command whose arguments are keys, or complete pairs of a key and a value.
pub(super) fn split_command(command: &Command, arguments: Arguments<'_>) -> (Parts, Merge) {
    let step = if command.keys == KeyRange::Pairs { 2 } else { 1 };
    let (mut groups, mut indexes_by_slot) = (Vec::new(), BTreeMap::new());
    let mut part_indexes = Vec::new();
    for key_index in (1..arguments.len()).step_by(step) {
        let slot = get_slot(arguments.get(key_index));
        let part_index = *indexes_by_slot.entry(slot).or_insert_with(|| {
            groups.push((slot, vec![arguments.get(0)]));
            groups.len() - 1
        });
        groups[part_index].1.extend(arguments.skip(key_index).take(step).iter());
        part_indexes.push(part_index);
    }
    let encode_group = |(slot, arguments): (u16, Vec<&[u8]>)| {
        let mut request = Vec::new();
        append_request(&mut request, arguments.into_iter());
        (slot, request)
    };
    let merge = match command.id {
        _ if groups.len() == 1 => Merge::First,
        CommandId::MGet => Merge::Elements(part_indexes),
        CommandId::Del | CommandId::Unlink | CommandId::Exists | CommandId::Touch => Merge::Sum,
        CommandId::Erase => Merge::Receipts,
        _ => Merge::First,
    };
    (groups.into_iter().map(encode_group).collect(), merge)
}

/// Returns whether [`split_command`] applies.
pub(super) fn is_divisible(command: &Command, arguments: Arguments<'_>) -> bool {
    match command.id {
        CommandId::MSet => arguments.len() % 2 == 1,
        CommandId::Watch | CommandId::PfCount | CommandId::PfMerge => false,
        _ => command.keys == KeyRange::All && !command.is_for_collections(),
    }
}

/// Divides a transaction into one for each slot. A command without a key goes with the first key.
pub(super) fn split_transaction(script: &Script) -> (Parts, Merge) {
    let find_slot =
        |(command, arguments): (&Command, _)| command.get_keys(arguments).next().map(get_slot);
    let first_slot = script.list_commands().find_map(find_slot).unwrap_or(0);
    let (mut parts, mut indexes_by_slot, mut merges) = (Parts::new(), BTreeMap::new(), Vec::new());
    for (command, arguments) in script.list_commands() {
        let (requests, merge) = if is_divisible(command, arguments) {
            split_command(command, arguments)
        } else {
            let slot = find_slot((command, arguments)).unwrap_or(first_slot);
            (encode_command(slot, arguments), Merge::First)
        };
        let add_request = |(slot, request): (u16, Vec<u8>)| {
            let part_index = *indexes_by_slot.entry(slot).or_insert_with(|| {
                parts.push((slot, MULTI_REQUEST.to_vec()));
                parts.len() - 1
            });
            parts[part_index].1.extend(request);
            part_index
        };
        merges.push((merge, requests.into_iter().map(add_request).collect()));
    }
    parts.iter_mut().for_each(|(_, request)| request.extend_from_slice(EXEC_REQUEST));
    (parts, Merge::Transaction(merges))
}
