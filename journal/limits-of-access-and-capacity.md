# Documented limits of access control and capacity

Each limit below was compared with the requirements and the manual's promises, by reading the code and the manual. Those that broke one have a file in [bugs](bugs/README.md).

| ID | Limit | Result |
|---|---|---|
| N16 | Without `ledger-key`, a reader of the bucket can test whether a key was deleted | [No default can prevent it](bugs/unlimited-guesses-of-passwords-and-deleted-keys.md): a node that has only the bucket must make the same test |
| N19 | Users share stored scripts | A script runs with its caller's rights, so its text is all that is shared. The manual says to keep data out of it |
| N19 | Users share request IDs | Using another's ID needs the write right for a key of that slot, and a guess of a random ID. A repeat gets no stored string, and [no value of a script with other rights](bugs/script-replay-fails-after-prefix-change.md) |
| N19 | A write reveals existence and size | Those are the replies that the protocol defines. Writes that reveal more need the read right, [now also `SETRANGE`](bugs/write-only-user-reads-through-hyperloglog.md) |
| N19 | Prefixes need every node on 0.3.0 | A node of 0.2.0 checks its own clients, and no later release can change it |
| N20 | A crash or a flood loses audit lines | The manual promises that no command waits for the log, which excludes a complete log. A flood leaves a line with the number of lost ones. The durable record of a delete is its ledger entry |
| N20 | Tools that change the bucket are not logged | They need no node, and whoever has their credentials can change the bucket without them. Only the store's access log covers that |
| N21 | Certificates cannot be revoked | Nothing promises it. Replacing the authority or a password with SIGHUP ends the access of new connections |
| N21 | The HTTP port shows user names | A name is no credential, key or value |
| N21 | A reader of the bucket has the peer secret | Nodes with default settings share nothing but the bucket. That reader has all data already, so keep the peer port on a private network |
| N21 | A guesser delays short passwords from its address | A right password that did not wait would answer the guess. One of 32 bytes is exempt |
| N38 | A long stall of the cache disk fails some requests on a node without spare CPU time | They get explicit errors. Reading from the store instead needs CPU time that such a node lacks |
| N38 | Over 30 to 34 changing large sets get `OOM` on 1 GiB | That is the [documented refusal](large-value-limit.md) which keeps memory bounded, and the other keys writable |
| N38 | With a backup, frequent removals from a large collection get `INDETERMINATE` | The reply is true, and the delete applies. The journal holds whole rows, so that a promotion needs no base for them. Less would need a new journal format |
