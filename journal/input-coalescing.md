# Reading a connection at intervals while it waits for a commit

## Problem

On seed 107 a packet carries one or two writes, so receives, acknowledgements and task wake-ups cost more than the writes.
