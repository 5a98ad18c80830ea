# Behind a proxy with large buffers, an abandoned backlog can undo later writes

- ID: 0.3/other-proxy-backlog
- State: partly fixed
- Found by: an independent model tester, who reviewed the tests of [the abandoned backlog](abandoned-backlog.md)
- Test: `fast_contended_backlog_behind_a_proxy_undoes_no_delete`; expected to fail: `known_bug_contended_backlog_behind_a_proxy_replaces_no_later_write`, `known_bug_slow_contended_backlog_behind_a_proxy_undoes_no_delete` and `known_bug_backlog_behind_a_proxy_on_the_direct_port_replaces_no_write` in `crates/tierkv-server/tests/server/abandoned_backlogs.rs`

## Symptom

Behind a proxy that delivers 2 MiB between its client's reset and its own close, a stream that has been contended for 10 s replaces a later write. The same holds for a delete.
On the direct port, which the shipped balancer does not serve, an overwrite is not protected behind any proxy.

## Cause

A hold reads 4 MiB only while memory is spare, and otherwise 512 KiB. On the direct port it then reads nothing, and only a delete causes a hold.

## Fix

Memory used to be spare below an eighth of the client buffers, which the started commands of one held backfill exceed by themselves. Those no longer count, because each hold releases them. So a single backlog that runs 4 MiB between two holds stays protected. A slower one, or one of several, does not.

The first version always read 4 MiB behind a delete, and held behind overwrites on every port. That [failed healthy backfills](contended-backlog-is-slow-or-refused.md) within seconds. Use the shipped balancer, or limit the buffers of another as it does.

## Cost

While memory is spare, a hold buffers 4 MiB instead of 512 KiB, and waits up to 500 ms for that input. The input of a held connection can so reach an eighth of the client buffers beside its started commands. The effect on its rate was not measured separately.
