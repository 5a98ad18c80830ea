# Settings that change without a restart

## Problem

Every remedy that raised a size or an interval needed a rolling restart, during the incident. Under store throttling, such a restart of 0.1.0
made 97% of fetches take over 500 ms. SIGHUP, which certificate tools send, ended the process without a handover.

## Options

| Option | Result |
|---|---|
| Replace each layer's whole configuration behind an atomic pointer with `Deref` | No reader changes, but old versions can never be freed, and nothing shows which fields a layer copies at its start |
| The same with a guard for each read | Guards would be held across waits, on the path of every command |
| One atomic for each live field (`LiveSetting`) | Chosen. A read is one load, and the type shows what can change. The change of type exposed five values that were copied at the start |

The program parses the whole new set of values with the parser and the checks of a start, and only then applies it. The layers have no second parser.

## Decisions

- SIGHUP applies the difference between the old and the new file. Applying the whole file would let a certificate renewal undo a `CONFIG SET`.
- A changed setting that needs a restart is reported, and does not fail the reload. Otherwise a staged change would block certificate renewals.
- `CONFIG SET` takes no path, so a client cannot make the node read a file.
- A user's connections share a revocation flag. Without it, a removed user would keep its access for as long as its pool stayed open.
  A changed password closes nothing, because rotation must not interrupt clients.
- The first design read an interval only when a wait began. A mistaken `commit_interval` of an hour would then have outlasted its correction,
  so the commit and heartbeat waits also end on a change.
