# The S3 stand-in

## Where the ETag lives

The head read tells a damaged upload from later rot by comparing the ETag with the MD5 of the bytes. A stand-in that
recomputed ETags at start-up would turn a rotten manifest into a void one, and the cluster would silently fall back
to the older manifest. So the ETag must be stored, and atomically with the bytes.

| Option | Why not, or why |
|---|---|
| A sidecar file or a metadata log | Two files cannot be replaced atomically, and the stand-in is killed in tests |
| An extended attribute | Atomic with the rename, and the file is exactly the object. `cp -r` drops it, which is how a test restores a bucket, and not every file system has them |
| A 128-byte header in the file (chosen) | One rename, survives any copy, and `grep` still finds stored bytes. The file is not exactly the object |

Only the third was built; the others were rejected by this reasoning, without measurements.

With the header, the files are the truth and memory holds only a sorted set of keys. Start-up reads directories and
opens no object. The price is one `open` per listed key: 12 ms of CPU per page of 1,000.

## Hung requests

A 20-minute outage of hung requests must not fill the stand-in's memory. Leaving the request pending inside hyper keeps
its read buffer, which grows with the body. Instead the handler signals the connection task, which drops hyper's state
and discards bytes until the client closes the socket: 4.7 KB per hung 1 MiB request.

## Latency before the effect

The whole latency passes before a request takes effect, and a request that has arrived applies even if its client
disconnects. Both widen the window in which a hedged or timed-out PUT lands late, which is the case that the manifest
protocol must survive.

## No fsync by default

A flush per PUT would add the disk's latency to a distribution that is meant to be known. `--fsync` is for tests that cut
power to the stand-in's own machine. Its cost was not measured.

## Overwrites

If a rename replaces a file, ext4 starts to write it, and the next replacement waits for that. Beside six writers that flush, an overwrite took 25 ms at the median
and 76 ms at p90, and a new key 0.5 and 3 ms. So each manifest swap depended on the disk's other users.
Without `--fsync`, the stand-in now exchanges the two files and deletes the old one, which took 0.4 and 2 ms.

## Memory of uploads

Each upload buffered 1 MiB in a growing vector, and each connection kept a read buffer of up to 400 KiB, so thousands of
uploads after an outage took 7 GB. The buffers are now 128 and 64 KiB. A limit on concurrent uploads was rejected without a
measurement: a paused client would hold its slots and delay all others.
