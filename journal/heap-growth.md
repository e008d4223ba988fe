# What grows in a hub's heap over two weeks

A simulated fleet of one hub and three cloudlets grew from 179 to 207 MB between its second and last quarter. We ran it again (seed 2), with a heap profile every six hours, for 11 days.

| MB, by the package that allocated it | Day 1 | Day 11 | Bound |
|---|---|---|---|
| `hub/calls`: Pebble's cache and memtables, two filters | 25 | 87 | About 110 |
| `hub/ledger`: mostly sample texts, and zstd's encoders | 17 | 52 | 80,000 texts and 30,000 photos' reports |
| `step/feature`: words and readings at hand | 8 | 19 | Fixed room |

From day 4 to day 11 the total stayed between 150 and 210 MB, but for one reading of 279. So the slow growth is caches filling towards their bounds, which a small fleet takes weeks to do.
The ledger's note of each step does grow for ever, by about 120 bytes. A sample text takes about three times the bytes that its limit counts, so 80,000 take about 70 MB.

One thing had no bound. On day 11, 100 minutes after a restore had made the hub sort all calls again, Pebble held 1.6 GB of memtables. The index lifts Pebble's limit on them so as to outlast a full disk, and nothing else held the sorting back.
The writer now waits for the disk beyond four memtables (`calls.TestAWriterThatOutrunsItsDiskDoesNotFillTheMemory`). Why they had not been flushed by then is not traced, and the long run was not repeated.
