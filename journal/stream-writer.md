# One writer for each stream consumer

## The problem

In 0.2.0, all consumers of an `AsyncClient` shared `submit` and `flush`, and the client stayed usable after a failed write. So it had to infer two things that only the application knows.

| Question | Its inference | Result |
|---|---|---|
| Which consumer does this `flush` speak for? | The calling task, its creators, and which tasks had flushed before | [A consumer could commit past a write that never ran](bugs/flush-takes-other-error.md) |
| Is this write a replay, or a new one that would overtake a failed write? | A list of up to 100,000 failed writes, a classifier of deleting commands, and `IMPORT` commands as probes of request IDs | [A replay could fail forever](bugs/delete-without-id-blocks-replay.md) |

Those two files record the rules that were built and rejected. Each failed for one reason: a correct and an incorrect program made the same calls.

## The decision

`create_writer` returns an object with its own queue and connection. The object answers the first question. It fails permanently at its first error, which removes the second:
no write follows a failed one. For each key, the writes that may have run are a prefix of those submitted, apart from increments, which commute. A replay with the same IDs skips that prefix.

That deleted three modules, and the probes of both clients. The alternatives were argued, not built.

| Question | Choice | Rejected |
|---|---|---|
| `client.submit` of 0.2.0 | One writer that also runs `write`, which keeps their documented order. After a failure every consumer's `flush` raises | Removing it breaks programs that never share a client. Replacing the writer after a `flush` is the original bug |
| A replay on a failed writer | `RuntimeError` once `flush` has raised | With `IndeterminateError`, a replay loop for 0.2.0 never ends |
| A final error, such as `WRONGTYPE` | It ends the writer too, and `flush` raises `WriterFailedError` with the write's ID | Continuing needs a record of the refused ID, or [the replay applies it after a delete](bugs/refused-transaction-applies-in-replay.md). Raising the plain `ResponseError` suggests that all other writes ran |
| `ERASED` | Counted, and the writer continues | It is the expected reply for a late event, and each replay would get it again |
| An ID whose arguments are erased | It ends the writer, unless `skip_used_ids` is set | Always skipping [hides a reused ID](bugs/reused-request-id-after-erasure.md). Never skipping needs a new writer for each old event |
| `request_id` | Required | A replayed `DEL` with a new ID removes the later writes, which their stored IDs then skip |
| `Client` on the direct port | Its writes use separate connections with `CLIENT ROUTING DIRECT`, since no call has two unanswered commands of one key | Declaring the wrapped client's connections also admits its pipelines, which redis-py reorders |

## What it costs

A failed submit no longer blocks other consumers' writes of its key. So its replay can follow another writer's `DEL`, as it always could for a `DEL` from another process. The server refuses that replay after `ERASE`.
Each writer has one connection, and its own `max_pending_writes`.

## Evidence

`tests/clients/test_async_replays.py` runs up to three consumers and two direct writers against a model store that reorders and refuses writes and loses replies, for 540 histories.
Calls run in the consumer's task or in new ones. A consumer commits whenever `flush` returns, even after a `submit` that raised.
