# Replies of scripts without keys, of read-only transactions and of `LPOS` had no memory limit

- ID: 0.3/stress-6, 0.3/stress-7, 0.3/stress-8
- State: fixed
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/reply_memory.rs`

## Symptom

Clients that did not read took a node of 512 MiB to between 1.4 and 1.9 GiB. One `EXEC` replied with 810 MB, and `ONCE` stored a reply of 275 MB.

## Cause

These paths judged a reply by the size of its rows or by a flag of its command, or not at all.

## Fix

While the client buffers are full, a rendered reply above 64 KiB becomes `OOM` on each of these paths, and its write is discarded. A transaction without keys has the reply limit, and `LPOS` counts as returning data. If a reply exceeds 4 MiB, a request record keeps none of its parts above 1 KiB.

## Cost

Such a command gets `OOM` instead of waiting. The repeat of a request with a larger reply gets `APPLIED`.
