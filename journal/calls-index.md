# What a call costs a hub

## The problem

A hub may spend 6 CPU-seconds on a true daily epoch, which has 30,000 messages. [The index](calls-in-few-bytes.md#the-hubs-index) alone took most of that, at every hub. The aim was 50 µs a message. **It takes about 100, down from 140, so the aim is missed.**

## Method

480,000 daily messages (seed 23, four rounds of 20 minutes, with new senders in each) went through a real ledger and index, 350 to an entry. The figures are the process's CPU time for the last 360,000.
The versions of each table ran side by side, once unless two figures are given. Compare only within a table: the first version took from 140 to 187 µs, by the machine's load.

## The roofline

A message is 140 bytes, so copying it costs nothing. A profile gave the store 52%: compactions 27%, look-ups 12%, and writes the rest. That cost goes by keys, and a lone call had ten.
To find the limit of any new store, a trial put a Go map in Pebble's place, and wrote no lists.

| Version | µs a message |
|---|---|
| Before | 187, 184 |
| Now | 134, 139 |
| No store at all | 80, 89 |

**The wrong guess was that rows in memory, written back in batches, could reach 50.** They can at best reach the last row, which is about 63 µs on a quiet machine. The rest is flat: coding records, sorting senders and the ledger's JSON take 10 to 13 µs each.
So that design was not built. It would also need a second way to read every page.

## What each change gained

| Change, each on top of the last | µs | Allocations | Bytes on disk |
|---|---|---|---|
| Before | 140 | 180 | 690 |
| A row lies with its first message, and a sender with their first thread: two keys fewer | 128 | 174 | 604 |
| Callers, changes and moves are logs, with one key for an entry: two or three fewer | 125 | 176 | 610 |
| A repeated hash takes one byte, and buffers are reused | 116 | 147 | 567 |
| A bitmap of the threads spares the look for a new sender | 107 | 143 | 567 |
| Compactions wait until level 0 is 2.5 times as deep | 95 | 142 | 567 |

The logs gained less than their share of the keys: keys that rise were cheap already. The bitmap has 8 MB. After a start it is filled over the first entries, so no restart waits for it.

| Tried by itself | µs, without and with | Verdict |
|---|---|---|
| Words split without allocating, and values read in place | 132, 127 | Kept |
| Cursors stay decoded | 138, 136 | Kept |
| Half the cache and memtables | 114, 121 to 130 | Kept: 70 MB less live heap, which the collector's slack multiplies |
| No compression | 107, 97 | Dropped: 36% more disk |
| MinLZ for Snappy | 107, 109 | Dropped |
| Blocks of 16 KB | 121, 122 | Dropped |
| The last 20,000 messages stay decoded | 136, 136 | Dropped |
| Keys are written in order | 136, 135 | Dropped |

With a million calls and 1,000 boards (`api.BenchmarkBoards`), a page's p99 was 29 ms with the old cache and 32 ms with the new. The worst were 146 and 198 ms. No month of messages was run.

## Beside the index

- **Decoding** went from 54 to 42 µs a message, with the same bytes, by unrolling the mixer of package `squeeze`.
- **The gallery** went through every preview of the ledger four times a second, once for each other hub and once more at the leader. It now keeps the list of those that it lacks. It also worked out every event's photos again after each entry of calls, which was 2% of a leader's time. Neither gain was timed.
- **A real leader of three** had the daily reports on 50 cloudlets, and took 7.8 CPU-s for an epoch of 100 s. The index, without its last tuning, had 1.1 s of that, decoding 0.7, Raft's replication 1.3 and Go's scheduler 1.0. A follower took 3.5 s.
  So calls still take about 5 s of a true epoch, and the hub's goal of 6 s in all is missed.
- **Cold models.** In a leader of 1,000 cloudlets, half of the mixer's time was in loading counters: each link's model has 40 KB, and is out of the cache by its next batch. Reading it through once before each batch took `squeeze.BenchmarkAFleetsStreams` from 72 to 63 µs, in three alternating runs. That is only a few percent of what calls cost a leader.
- **A cloudlet's own desk** got its calls at the pace of a thin link. Without that, 14,700 rows of 60,000 reports loaded in 23 s in place of 45, once each, with the same 25 CPU-s. The newest still come last.
  Meanwhile only its status said so, and a search could find nothing without a warning. Its lists now have `partial`.

## On all cores

When half of a fleet returned to starved hubs, the serial index took 29% of their CPU. `BenchmarkAJournal` replays 163,000 daily messages with 118,000 stubs through a real ledger and index, on three cores of a busy machine. The figures are for a message with its share of the stubs, and include the ledger's 25 µs.

| Version | CPU µs | Elapsed µs | Allocations | KB allocated |
|---|---|---|---|---|
| Before | 168, 181 | 126, and 189 beside other work | 196 | 29 |
| Threads are read ahead, sorted and written in parallel; stubs need no look-up; unread keys skip the indexed batch | 119, 132 | 76, 82 | 140 | 24 |
| **And rows are written in parallel, while the next entry is decoded** | 126, 130 | 71, 71 | 140 | 23 |

The profile had look-ups at 31%, and most were for keys that did not exist. A stub took five, and each call three more for the stub that it never had. The bitmap of threads now serves stubs too, and a sender's credit lies in their thread.
The test for a new message had been "its counter is above all before it". Stubs, later words and grave calls all arrive out of order, so that failed for most. Each boot now has a window of 2,048 bits.

What stays serial hands out IDs, versions and places in line, and applies the batch. That is about 40 µs, so more cores can at best halve the time again. Sharding the index by sender would end that, but every page would then merge the shards, and a version would no longer be one number.
The elapsed times of the first two changes were not measured apart.

## Words stored once

In a region the index was two thirds of a hub's growth on disk: 5 MB an epoch with 1,000 cloudlets, against a goal of 1 MB for everything.
A row's searchable words were in its record and again in its line. A row of up to 50 messages is read anew at each change, so its record needs only a hash of them, and a search reads the line.
On two hours of a region of 100 cloudlets (`BenchmarkAJournal`, 9,855 messages, six rounds), that took the index from 661 to 555 bytes a message. The CPU was within the noise of a busy machine: 86 to 101 µs.

The goal is still missed fourfold. The rest is mostly the messages themselves, which the ledger also has. Reading them from there would cost a whole entry's decoding for each row of a page, and I did not try it.
