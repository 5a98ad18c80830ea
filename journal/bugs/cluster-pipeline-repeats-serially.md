# A redis-py cluster pipeline stalls after its node restarts

- ID: 0.3/clients4-4
- State: no fix exists
- Found by: an independent model tester
- Test: `test_known_bug_cluster_client_repeats_a_pipeline_as_a_pipeline` in `tests/known_bugs/test_libraries.py`, where a proxy closes the connection

## Symptom

During graceful restarts, a backfill of redis-py 7.4.1 on the shard port made no visible progress for minutes.

## Cause

The stopping node closes idle connections, also one for which the library is preparing a pipeline. In three cases, all commands of a pipeline got `ConnectionError`, and none had applied. The synchronous cluster client then repeats them one at a time, as the stack of a stalled process showed, and each write waits for its own commit.

## Fix

None on the server, which sees one command at a time. [The guide](../../docs/guide/clients.md#limits-of-some-clients) recommends the plain client.

## Cost

None.
