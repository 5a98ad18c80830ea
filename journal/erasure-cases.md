# Erasure cases

## Problem

A customer's keys span slots, `ERASE` takes one slot, and its receipt completes days later. In a model-written trial of 0.2.0, the user had to write the loop, keep the receipts and poll them.
`tierkv erase` and `tierkv erasure-report` do that. The options were compared by argument.

| Decision | Alternative, and why it lost |
|---|---|
| The keys and receipts are in a local case file | In the bucket, the keys would outlive their own erasure. Digests are not enough, because `ERASURE` needs the key |
| The file lists the keys before any is erased | If it were written afterwards, an interrupted run would leave a case whose report succeeds without the new keys |
| A repeat erases only keys without a valid receipt | A second `ERASE` makes the first receipt `pending` again, and would delete data that is legitimately new |
| `EXISTS` runs first, and the report shows it | `ERASE` is blind, so a mistyped key would get a true receipt while the intended one remains |
| A line with a space, separator or invisible character is refused | Trimming or splitting it guesses the key, with the same result |
| The file names its cluster | A staging cluster would otherwise accept the repeat of a production case |

The report is not signed. An auditor who does not trust it runs the command, or finds each key's digest in the [audit log](access-rules.md#audit-log).
