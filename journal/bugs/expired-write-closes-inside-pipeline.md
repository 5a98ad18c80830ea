# In an outage, a node closed a connection inside a long pipeline, and redis-py doubled its increments

- ID: t-clients-11, g-server-1
- State: fixed
- Found by: an independent model tester of the clients
- Test: `crates/tierkv-server/tests/server/long_pipelines.rs` and `tests/clients/test_long_pipelines.py`

## Symptom

After an outage of 4 s, up to 29,149 of the 800,000 counters of one pipeline were 2, without an exception.

## Cause

Once a write had expired, the connection closed as soon as its socket was empty. redis-py then discards the errors that it has read, and resends everything.
A pipeline beyond the buffers was closed too: the node stopped reading it, and redis-py reads nothing until it has sent all.

## Fix

A node answers a pipeline whose client still sends, instead of closing its connection.

- After an expired write in a large pipeline, writes are refused until 1 s passes without input, or until the client has taken its replies after a further `write_timeout`. The connection then takes writes again.
  An earlier fix closed it at that time, which cut a pipeline that paused. Its first version had no limit, so a multiplexed client got no reply (g-server-1).
- Once the buffers are full and the client reads nothing, every further command gets the same `OOM`, and only their count is stored. Counting equal errors had been rejected, because it
  would only raise the size. Refusing the reads too makes all further replies equal, so the memory is constant.
- A connection above its share may have replies of a quarter of its input buffer, up to 512 KiB. With 16 KiB, a pipeline advanced by one 30 kB reply per commit, and in three of four runs
  with 4 MiB of buffers the client's send timed out first. Freeing the empty reply buffers instead still failed one of four runs.

A node still closes a client that neither sends nor reads for 30 s, or for 1 s while it holds scarce buffers, and one that sends for 30 s more after the first `OOM`.
[redis-py then resends](clients-resend-writes.md). One Valkey with `maxmemory-clients` gives the same doubled increment, as the Python test shows.

## Cost

The last error of a pipeline with an expired write comes 1 s later, and those of a multiplexed client up to 3 s. A client that stops reading for 1 s with full buffers gets errors, where it used to have up to 30 s.
