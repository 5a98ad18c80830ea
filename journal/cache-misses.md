# Cache and TLB misses on the request path

## Problem

With all rows in RAM, an operation of seed 105 took 2.9 µs of CPU time, and a write command 2.1 µs in user space. Most hot instructions were loads.
