# A healthy endpoint refused the writes of a pipeline whose reads each wait for a commit

- ID: t-clients-10
- State: fixed
- Found by: an independent model tester of the clients
- Test: `pipeline_whose_reads_wait_for_each_write_may_outlast_write_timeout` in `crates/tierkv-server/tests/server/proxy_limits.rs`

## Symptom

Half of 60 `SET`s got `UNAVAILABLE` if each was followed by an `MGET` of its key and a further read. The cluster port answered all of them.

## Cause

Only a reply renews `write_timeout`. The owner answered the whole pipeline in one message, and the entry node held the replies of a batch until all its reads had finished.

## Fix

After an eighth of `write_timeout`, the owner returns the remaining writes of a message to the entry node. Replies no longer wait for a forwarded read that follows an unanswered write.

## Cost

Such a pipeline takes a further round trip every 375 ms, and its replies leave in more sends.
