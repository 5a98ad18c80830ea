# Compaction around damage

## Problem

A damaged block may hold the newest version of a key, or its tombstone. Compaction must go on, or one
flipped bit ends in a write stall. It must not expose an older version, and should keep as many keys
readable as it can.

## Options

| Option | Result |
|---|---|
| Stop compacting the run | Space and erasure stop for ever |
| Keep the damaged segment as a run of its own | Runs on its two sides can never merge (G2) |
| Record a range of positions | Correct, but in hash order a small run's block spans the positions of many older keys. In the test with 20 keys over 5,000, one block covers nearly all 5,000 |
| A range with a copy of the segment's filter (chosen) | In that test exactly the 20 keys fail |

The filter gets an object of its own, so that it still works when the segment is missing but its
metadata was cached, and after the operator drops the range and the evidence is deleted.

The first design subtracted newer dropped ranges from older damage. Filters make that impossible, so a run
keeps an ordered list, and the first range that affects a key decides. That is also simpler.

Older versions in a range are wrapped, not discarded. A wrong 404 must not destroy data that a person
could still recover. [unreadable-tables.md](unreadable-tables.md) decides when a range is recorded and withdrawn.

## Repair

A read or the scrubber reports an object, and the next planned compaction rewrites it from its intact
blocks and the SSD's rows. It publishes the result only if nothing is lost. Damage left in place gives
the same errors as a recorded range, and it ends if the operator restores the object. Scheduling repairs as
compactions avoids a second mechanism for conflicts between edits.

A corrupt 4 MiB read is bisected down to blocks, so that the store layer confirms each with three
identical downloads. Salvaging one unverified download could record a transient flip for ever.

## Evidence

The tests flip a bit at every offset of two segments and their run indexes, and remove and truncate each
object. They read every key before compaction, after it, and after the drop. The model test adds random damage to
random flushes, steps, clears and restarts, and passed 2,500 seeds. It detects all three planted bugs.

## Limits

- A missing segment whose metadata was not cached has no filter; [logs](log-damage.md) have digests. Its whole
  range of positions fails, which for a small segment is most of the namespace.
- If both a partition's index and one of its blocks are damaged, the whole partition is lost.
