# After the commit: the first read, and what a revision costs

## The problem

In the region with photos, the leader answered 1.0 to 1.9 s after its own commit. A revision cost even a follower about 15 CPU-s, and a hub reached 2.8 GB ([where the time goes](where-the-time-goes.md)).
The guesses on record were that the stand-ins crowd the reader out, that applying a step is dear, and that revisions should be further apart. **All three were wrong.**

A profile of the full size at 2ba0398e had 33 revisions in 190 s. The leader took 116 CPU-s and a follower 40.

| | Leader, CPU-s | Follower |
|---|---|---|
| Collecting garbage | 24 | 5.7 |
| Serving rankings, mostly decoding them again | 20 | 16 |
| Sorting photos under events, partly within that | 17 | 5.6 |
| The gallery's plan | 18 | |
| `step.Rank` | 8 | |
| Applying the steps | | 2, or 60 ms each |

So the pause between revisions stayed as it is.

## Causes, and each change's gain

Benchmarks ran on four cores of a machine with several times more work than cores, so trust the ratios and the bytes more than the times.

**Each photo allocated a verdict for every event.** A photo is placed by the code that scores a window, on a window of one vote. That began with 56 bytes for each event of the scheme: 140 KB a photo with 2,500 events. Every count of every stand-in did the same.
This is why sorting on all cores had gained nothing: the limit was the allocator and the collector. A verdict holds for one turn, so the array now serves the next poll without being cleared.

| `ledger.BenchmarkPhotosOfARegion` | Before | After |
|---|---|---|
| 3,000 photos | 96 ms, 459 MB | 13 ms, 17 MB |
| 30,000 | 1,047 ms, 4,488 MB | 103 ms, 64 MB |

**`?revision=N` passed by the cache.** Once a revision was superseded, each of its 300 districts decoded the whole of it, and did so again at each poll for photos. That was 28 of the leader's 94 CPU-s in an epoch with one revision.

**Each district's ranking encoded and compressed the whole fleet.** Its `producers` and `missing` are nine tenths of it. A body is now a list of pieces, each deflated without history, and those two lists are shared by a revision's districts. The text and the ETag are as before.

| `api.BenchmarkEveryDistrict`: all 300, two fifths of them dark | Before | After | 20,000 cloudlets: before | After |
|---|---|---|---|---|
| The first time | 744 ms, 429 MB | 283 ms, 40 MB | 6.7 s | 3.3 s |
| Again | 43 ms, 56 MB | 19 ms, 10 MB | 0.83 s | 0.41 s |
| A superseded revision | 1,765 ms, 750 MB | 190 ms, 32 MB | 5.8 s | 1.6 s |

What is left is the dark districts. Each lists its own missing cloudlets first, so it has a `missing` of its own. Sharing that in blocks was not built: a district's few cloudlets are scattered over most blocks, and small blocks would double the bytes.

**Pages kept their rankings.** See [the bug](bugs/bug-every-ranking-that-was-read-stayed-in-memory.md).

With these three changes, the leader of the full size answered 8 and 46 ms after its commit, in a run's first two epochs. After five, a follower's live heap was 0.36 GB, and the leader's 0.79 GB against 0.87.

**The proposing hub sorts while it waits.** On the full size's ledger (2,306 photos, 3,334 events), a first read then still needed 5 ms for the scheme's entries and 13 ms for the sort, on idle cores. The leader now does both during the commit.
That gain was not timed by itself. It keeps the result only if the committed step, its rules and the accepted losses are the very ones that it went by. Two cheaper ways were passed over:

- Remembering each photo's event by the scheme's digest. A ranking's scheme was that of its Learn in each of three epochs, so this would nearly always hit. But with a closing in the window, the event depends on the cuts too, and commanders close events all day.
- Answering at once without photos. The board would flicker at each revision.

**A thousand boards.** `api.BenchmarkBoardsOfARegion`, once each, in CPU-s for an epoch:

| | Streams | A ranking's requests |
|---|---|---|
| Before | 60 | 6.4 |
| Shared pieces | 74, which is noise: nothing changed for them | 3.8 |
| And troubles once for each pulse, and patches from unread members | 38 | 2.9 |

Each of 300 audiences had checked all 300 tokens' districts every second, and had decoded its whole status to find what had changed. The two were a third and a quarter of the streams' profile, and were not run apart.

## What stands in the way

- **A follower's first read** took about 55 ms on that ledger: 17 to decode the snapshot and its catalog, 23 to build the scheme, and 13 to sort. Each core that sorted built the scheme for itself, until they shared one. If nobody has read there for a while, reading the photos' reports takes 200 ms more. The scheme could be built at Learn.
- **Streams:** 38 CPU-s an epoch for 1,000 boards in 300 districts. No part is over a fifth. Each audience still has its status made every second.
- **Memory.** After seven epochs with dark districts, the leader's live heap was 1.3 GB at 2ba0398e. The API held 160 MB of that. The largest other parts were what cloudlets had said of epochs that are still open (300 MB), the votes that samples keep alive (160 MB), and each link's coder for calls (90 MB).
- A CoT ranking decodes every revision that it supersedes, once for each district that is asked for. That was read, and not timed.
