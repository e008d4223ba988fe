# The cloudlet's store: bbolt, with retry keys written in shards

The log has since become [a file that only grows](report-tape.md).

## Problem

A cloudlet must take 10,000 durable reports a second on 2 cores, stay small enough that a thousand
run on one machine, and outlive a full disk without acknowledging anything that it did not save.

## bbolt against Pebble

Commit f8ddbb6 runs one store on both: `go test [-tags pebble] -bench . ./internal/cloudlet/store`.
Each figure is one run on 2 pinned cores of a shared AMD EPYC virtual machine, on ext4, with random
report ids. Pebble had a 32 MB cache and Bloom filters. The last column adds the change described below.

| | bbolt | Pebble | bbolt, sharded keys |
|---|---|---|---|
| Reports/s, 1 caller | 1,466 | 2,839 | 1,436 |
| 16 callers | 6,960 | 19,170 | 9,691 |
| 64 callers | 13,063 | 51,009 | 25,774 |
| 256 callers | 20,416 | 91,509 | 43,982 |
| p99 at 50/s with a 1 MB photo each (200 reports) | 8.1 ms | 6.0 ms | 10.9 ms |
| Resident after that | 11 MB | 29 MB | 11 MB |
| Reopen and save, 500,000 reports | 3 ms | 6 ms | 136 ms |
| Scan, reports/s | 1.9 M | 1.2 M | 1.8 M |
| Resident after that | 128 MB | 124 MB | 56 MB |
| Test binary | 5.8 MB | 26.3 MB | |
| Volume filled to the last byte | error, cuts go on, recovers | process exits | as bbolt |

Pebble is two to four times faster. We chose bbolt for the last row. On a full 16 MB volume Pebble
first went on writing into its preallocated log; with further 200 KB reports it printed `fatal commit
error: ... no space left on device` and ended the process. A cloudlet in that state must still
confirm retries and make cuts. We did not test Pebble with failed syncs or torn writes, since this
settled it.

## Retry keys

Plain bbolt left no margin for HTTP. Retry keys are random, so each report dirtied a page of its own.
Two ideas were rejected without building them: keeping all keys in memory grows without bound, and
writing them in one periodic flush would stall a cut.

Keys now wait in memory in 256 shards, and one shard is written every 256 reports, so neighbouring
keys share pages. That doubled the rate from 64 callers up. The schedule depends only on `seq`, so
nothing extra is stored: a start reads back the last 65,536 reports, which is the 136 ms above.

Over HTTP, with the clients on the same 2 cores, `BenchmarkPost` gave, over three runs, 8,141 to
10,460 reports/s at 16 clients, 12,989 to 15,478 at 64 and 12,887 to 16,081 at 256. Few clients can
miss the goal, because each commit waits for two syncs.

With 4.32 million reports (a day at 50/s, a 1.3 GB file) the store was ready in 239 ms and scanned
1.2 M reports/s. Filling it in batches averaged 30,162/s, against 92,160/s for 500,000: once the
index has more pages than there are waiting keys, sharding saves little.

## Memory

bbolt maps its file, and every page read counted as resident: 128 MB after one scan of 500,000
reports. The store now releases the mapping every 512 reads (128 since [the week's test](cloudlet-under-load.md#a-week)). After scanning the 1.3 GB log it held 107 MB.

Photos are streamed to disk as they arrive. Reserving memory for each upload would let a few slow
phones block all others. 200 simultaneous 4 MB uploads peaked at 102 MB, the clients included.

## Failed syncs

When bbolt's last sync fails, the new root can stay in the kernel's cache, looking committed. The same
holds after a kill. So after any failure the store reopens the file, writes both root pages again,
syncs, and takes its head from what it finds. Only then does it give a seq, confirm a retry or cut.
The tests inject the error around a real commit; no test makes the kernel's own sync fail.

`TestPowerCutLosesNothingAcknowledged` copies the image behind a mounted ext4 volume, which drops
what was not synced. It failed, as it should, with bbolt's sync removed and with the photo's removed.

bbolt checksums only its roots, so every value carries a CRC that covers its key. That left two gaps: damage
to the newest root looked like a torn commit, and a damaged key of the retry index looked absent.
[store-repair.md](store-repair.md) closes them.

## What went wrong

We took a bare `io.EOF` from Go's multipart reader to mean the closing boundary. It also comes from a
body that ends just after an inner boundary, so a report whose next photo was missing got a 201. The
reader's source now never returns `io.EOF`.

Values were first copied out of the file and then checked. A damaged length can claim gigabytes, which
showed as a damage test that took 23 s under the race detector. Checking in place brought it to 1 s,
and raised a scan of 500,000 reports to 3.4 M reports/s.
