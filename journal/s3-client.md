# The S3 client

## Problem

The protocol needs three things that S3 libraries hide: exactly one request per call, the checksum that the store returns, and the
difference between SlowDown, 409 and other errors. The `Date` and version headers are needed too. Cold reads and commits pay the
client's CPU time on the thread that also runs commits.

## Options

`experiments/s3-clients` of commit 242c769 (`cpu`), client thread time per request, three runs on a loaded machine, unsigned payloads and CRC-64 for all:

| Client | GET 4 KiB | PUT 4 KiB | GET 8 MiB | PUT 8 MiB | Returned checksum | Profiles, SSO |
|---|---|---|---|---|---|---|
| `aws-sdk-s3` 1.168 | 67-81 µs | 116-137 µs | 2.4-3.3 ms | 2.8-3.5 ms | Yes | Yes |
| `object_store` 0.14 | 34-39 µs | 66-71 µs | 3.2-4.1 ms | 2.5-3.0 ms | Only with a custom connector | No |
| `hyper`, `aws-sigv4`, `aws-config` | 26-29 µs | 40-44 µs | 3.0-5.1 ms | 2.5-3.2 ms | Yes | Yes |

I chose the last: 2.5 to 3 times cheaper than the SDK on small requests, with the SDK's signer and credential chain. The price is our own
code for six operations and their XML. On large bodies no client wins. The same backend took 1.5-1.8 ms for 8 MiB behind the store layer,
with 12 buffers in flight instead of 16 and after another run had warmed the heap, so I suspect page faults on new buffers; I did not profile it.

## Decisions along the way

- The backend is a crate of its own, so the engine's tests compile neither TLS nor the AWS crates.
- The default chain ends at the instance metadata address, and would send a role's token to any endpoint. Plain HTTP and loopback endpoints
  therefore read only the variables.
- A GET's 404 means "absent" only with the code `NoSuchKey`. A proxy's 404 would otherwise be recorded as a lost segment.
- A returned CRC is proof only if the store computed it. `init` uploads a wrong one, and refuses a store that returns it.
- The first `init` also read the Object Lock configuration. Object Lock requires versioning, so that request and its permission were removed.
