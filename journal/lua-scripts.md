# Lua scripts

## Problem

Rate limiters, locks and django-redis need `EVAL`. In a model-written trial of 0.2.0, 36 concurrent `cache.incr` calls of django-redis stored 4, because it falls back to `GET` and `SET`.
A script runs on an event loop under its namespace's write lock, so it must be short, bounded and unable to end the process. Only the chosen design was built; the other options below were rejected by argument.

## The interpreter

Lua 5.1.5 comes from `mlua-sys`, the raw bindings of mlua. The high-level API has no custom allocator, and turns a callback's error into userdata, where Valkey has strings and tables. The cost is unsafe code, whose rules are in `state.rs`.

| Isolation | Result |
|---|---|
| One state with read-only globals, as in Valkey | Needs a patched Lua. Garbage of earlier calls would decide when the memory limit is reached |
| A new state for each call | Opens the libraries and compiles each time |
| **A heap image** | The heap has a fixed address on each thread. Compilation saves its bytes, and each call copies them back. A short script frees nothing and runs no collector |

An image omits the libraries that the text does not name. Since the heap is discarded, a limit can `longjmp` to the outermost protected call, so `pcall`, `xpcall` and coroutines need no wrappers for it. This also works with `panic = "abort"`.

String patterns are our own code, because Lua's matcher has unbounded recursion and backtracking. So are cjson, cmsgpack, struct and bit. The comparison with Valkey found four differences in them and in error texts, which are fixed.
Two remain: `struct.size` refuses an unknown option, and signed integers of over 8 bytes do not reproduce Valkey's out-of-range shift.

**Wrong guess: Lua's incremental collector keeps up.** Its step does the same work after an allocation of any size, so 1,000 appends of 1 KB to a string filled the 64 MiB with garbage. Each step is now a whole cycle, which starts when the heap has doubled.

**Wrong guess: counting instructions bounds time.** One comparison of two long strings takes over 100 ms and allocates nothing. So CPU time is a second limit.
The first version shortened the hook's interval only on the main thread, and a coroutine held the event loop for 4.4 s, after which its slot was unavailable for seconds. Scripts that name `coroutine` are now checked after every instruction.
In a release build, an empty loop ends after 70 ms, and a backtracking pattern after 215 ms.

## Undeclared keys and rollback

Suspending a script during a load would hold the write lock or keep a heap. Instead such a key reads as its row in RAM or as absent, so that one run finds many, and the request runs again, as it does for erase blocks.
A savepoint shares the records' buffers, and lets `MULTI` continue after a failed script.

## TIME

**Wrong guess: the transaction's time is enough.** A script that adds a TTL to `TIME` has computed a relative TTL, but the engine saw an absolute one and skipped the check against the store's clock.
On a node that was 20 s behind after a freeze, a key with 15 s to live was acknowledged and already expired. Now every write of a script that has read `TIME` gets that check, because a stored time can become an expiry later.
The microseconds that make each result unique were counted for the whole node, so one namespace's clock or calls could put another's `TIME` up to 1 s ahead of its transaction. They are now counted for each slot.

## Where scripts are stored

| Option | Result |
|---|---|
| A hidden key | Its namespace's failover would stop every cold `EVALSHA`, and `SCAN`, export and `FLUSHALL` would need exceptions |
| Each owner resolves digests | ioredis sends `EVAL` once on a connection, and then `EVALSHA` for keys of other owners. So every `EVAL` would have to be stored |
| **One object for each loaded script, resolved by the entry node** | Owners hold no state, and `EVAL` text is never stored. Each forwarded call carries the text |

## Measurements

`tierkv bench compare --velocity MIX --system tierkv --system tierkv-direct --system valkey --nodes 1 --node-cores 1 --seeds 72 --runs 3 --duration 4s --halt-idle-cpus` at fc3a2c93, before the request path's rewrite.
It ran on three cores of a **busy** machine, with all rows in RAM, the stand-in's default latency and Valkey 9.1 without persistence. The figures are µs of server CPU time for one call of four commands: median (range).

| Mix, calls/s | Valkey | Direct port | Calls per core | Endpoint |
|---|---|---|---|---|
| `script-small`, 70,000 | 6.8 (6.4-6.8) | 7.3 (6.8-8.1) | 0.93 times Valkey's | 9.8 (9.6-9.8) |
| `script-many`, 55,000 | 8.6 (7.7-8.9) | 16.6 (14.3-17.0) | 0.52 | 20.6 (18.2-21.1) |
| `script-large`, 40,000 | 7.9 (7.8-8.8) | 18.3 (18.0-21.1) | 0.43 | 19.7 (19.0-20.0) |

The target was 0.7 at least, so two mixes miss it. Write p99 exceeded 500 ms in all endpoint runs (0.9-2.0 s), and in two of nine direct ones.

- In `script-many`, functions of Lua and of scripts take 14% of the samples, and `memmove`, which includes the image, 8%. The rest is spread over the engine and store (17%), the kernel (12%), commands (12%), the server (8%) and libraries.
- In `script-large` they take 10%. Searching and changing the tree takes 30%, and cloning and dropping its branches 24%: each write copies its path, because the request may still fail.
  Without a script, `add-large` took 11.4 µs against Valkey's 4.6 in one run here, which is the same ratio. [Patches that wait](collections.md#reading-a-change-before-it-applies) later removed most copies.
- Adding `KEYS` and `ARGV` rehashed the globals, 3% of the samples. The image now has their entries. That gain was not measured by itself.

## Tests

1,600 simulation seeds with `--scripts` passed, 600 of them with erase blocks. The fuzz target ran 3.3 million inputs without a failure; it has no coverage feedback from Lua's C code, and no sanitizer.
