# A cutover lost the last commit behind a torn head

- ID: 0.3/backup-7
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `cutover_keeps_the_commit_behind_a_torn_head` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

`promote --cutover` reported every acknowledged write, and the keys of the last commit had their old values.

## Cause

The last pass read only published manifests. The log that follows a torn head is adopted by the next owner, and a retired bucket gets none.

## Fix

Once the source is retired, the pass includes the following logs (Z8). Other passes must not, because a later owner may reuse their batch numbers. A first copy of a stopped cluster waits for an owner if such a log exists.

## Cost

One more listing of each namespace.
