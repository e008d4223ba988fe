# Damage that the store notices, and one way to repair it

The log has since become [a file that only grows](report-tape.md).

## Problem

A review of the store took up four known gaps. Damage to bbolt's newest root looked like a torn commit and
dropped acknowledged reports. A damaged retry key looked absent. A damaged record stayed damaged, so
its cloudlet was `data-lost` again after every accepted loss. And a hub's time years ahead stranded a log for good.

## The newest root

| Option | Verdict |
|---|---|
| Call any bad root a loss | A torn commit, which loses nothing, would need an operator. Not built |
| Write the head and a spare root to a second file, and sync it before each receipt | Exact. `BenchmarkSyncedWitness` |
| The same, synced within a second | Chosen. `BenchmarkSaveText` |

Reports a second from 16 callers, in seven alternating runs with `-cpu 2` on a shared and noisy disk:

| | Median | Range |
|---|---|---|
| Before the witness and the check of absent keys | 8,586 | 5,109 to 14,934 |
| Synced within a second | 7,926 | 6,054 to 12,352 |
| Synced before each receipt | 5,750 | 4,451 to 8,416 |

The third sync was slower than the chosen way in all seven runs. The first two rows differ by less than the noise.

The witness is written after the commit, so it is never ahead and raises no false alarm. It misses only a
power cut within that second which also damages the root. We first meant it to hold only the head, to detect the
loss. But the commit's pages are all still there, and only the 80 bytes that point to them are gone, so a spare
copy loses nothing at all.

## Absent keys

A key's checksum is in its value, which a lookup that misses never reads. A miss now checks the entries on both
sides of the key's place. If both are whole and in order, nothing that belongs between them was altered. A lowered count in a
page's header still hides entries.

## Repair

Writing a good record over a bad one fails when the damage is in a key or a page's structure, and
bbolt may panic while freeing such pages. So every repair copies the log into a new file, and builds the retry index
afresh. A record that cannot be read is fetched from the mirror. Failing that it becomes a void, which keeps
its seq in use, and the log takes a new identity. The hubs already treat a new identity as `data-lost`, so that needed no
new message. Rewinding a parted log is the same copy, stopped early. The cost is free space for a second
file, and a writer that waits.

## The list of free pages

Reading bbolt's source showed that `Update` rolls back after a panic by reading the free list from the file. If that page is the
damaged one it panics again, and keeps the write lock. Zeroing the page under a running store confirmed it: the writer hung for ever in
`Close`. We now begin and roll back ourselves, which reads no page. Only a writer loads that list, so such a file is opened
read-only and repaired like any other. A panic inside bbolt's `Begin`, with both roots damaged under a running store, would still keep a lock.

## A time years ahead

Taking stamps back whenever a sample is far behind them would let one hub that boots in 1970 move every cut
of the fleet. They are taken back only when a cut is asked for. That request comes from the publishing hub,
whose clock is never behind its own rankings, so no ranking rests on the cuts that move.

## A full disk

A cut rewrites the state into bbolt's free pages, so it usually needs no new space. We added a 64 KiB ballast for when
it does, and a test that started and cut on a full volume. That test still passed with the ballast disabled, because a
new log has two free pages, which is just enough. It now also grows the state by 500 gaps, and fails without it.
