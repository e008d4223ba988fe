# A state's month at a hub

## The problem

[Two benchmarks](sealed-history.md) said that a hub outlasts a month. Neither had a state's events, and neither had a ruling. The leader's memory doubled in one, and the guess was a leak.
Heap profiles showed none worth the name: its live heap ended at 59 MB, and the rest was caches that fill once.

But `crest rank --districts` on six hours of the state case, at 100,000 reports an hour, ranks 40 new events an epoch, retires 39, and announces 5 merges and 2 splits.
That is a third of a million events in a month, where the benchmarks had 1,440. So `BenchmarkHistory` now invents those, with three revisions and ten closed incidents an epoch, and `BenchmarkQuickenedMonth` resolves an event in every sixth.
Four things then failed. All figures are single runs on a machine with a load average of 30 to 100.

## 1. No page of incidents answered

Each request worked out every incident from the whole record, and each split searched all announcements. A district's list also read each incident's last ranking. Every board asks three such questions at each change.

| Option | Verdict |
|---|---|
| Keep the list until the next change | Rejected: each commander's word is a change |
| A table on disk, as the calls have | Rejected: a second set of rules for merges and splits, and another thing to rebuild |
| **Part events into families, and run the same function on each family that changed** | Chosen. The old function is the test's model |

| Seconds for | After a day, before | After | After a month, before | After |
|---|---|---|---|---|
| One incident | 0.10 | 0.002 | no answer | 0.002 |
| The pinned ones | 0.14 | 0.003 | | 0.011 |
| A district's first 100 | 0.12 to 0.69 | 0.02 | | 0.03 |

The list is now paged, and an event that has left the ranking is described by the catalog, as on its own page. The first request after a restart works out every family, which took 2.4 s.

## 2. The register of IDs made each Learn 6 s longer

These are with 337,000 events, which were the six hours' retired ones, each moved by about 3 km. The sample had 2,300 groups.

| Version | Heap | A Learn's search |
|---|---|---|
| Structs, in 330 blocks, found by bands of latitude | 226 MB | 5.9 to 7.6 s |
| Events packed with s2, in blocks that join up to 32,768 | 76 MB | 1.9 to 3.1 s |
| And a search gives IDs, so each event is unpacked once | 77 MB | 2.2 s |
| **And cells in place of bands** | | Not timed. The scan of a band had been half of the search |

Packing by protocol buffers without a schema saved 2 MB, and did not give back what it was given. Unpacking was the wrong guess for the time: it was a cache miss for each event in a band that crosses the state.

## 3. Rulings made every step slower

With 320 resolves in force, the quickened month ranked only 901 of its first 2,016 epochs. For each event, the step went through every order, and it built the orders' overlay anew for each question.
The overlay now has an index, and a draft keeps it until an order or a redirect changes. All of those epochs are then ranked. With 2,100 rulings in force, a step of 128 cloudlets and 64 districts takes 2.4 to 3.1 CPU-s, about what it takes with a hundred.

Many closings at once had another cost. Each found a scheme that differed from the last only by that one's closing, so each sampled report was matched up to 128 times.
The closings of one Learn now share the scheme that commanders saw. At 35 rulings an epoch, the seventh epoch took 11 CPU-s, from 28. It levels out at 15, which is still five times that of an epoch with none.

## 4. A restart took 12 s

Each ranking's fact named its 640 events, so a start read 17 million IDs, and as many districts. A fact now names those that entered and left, and volumes are unpacked side by side.

| A state's history | Ready after a kill; CPU | Resident then | Slowest page | Snapshot | New hub at 1 Mbit/s | Failover |
|---|---|---|---|---|---|---|
| A day | 0.7 s; 1.4 s | 168 MB | | 8 MB | 76 s | 1.04 s |
| A month, with 1 and 2 | 12.4 s; 22.4 s | 804 MB | | 33 MB | 324 s | 1.04 s |
| **And with 4** | 8.4 s; 12.9 s | 515 MB | 0.16 s, and 1.5 s for the first | 35 MB | 337 s | 1.03 s |

The last ran with a load average near 100. So the goals of 10 s and 15 minutes hold, but **neither time nor memory is level.** Packing the register again at each start is a quarter of what is left.

This is the quickened month at 192c4c8b. Under that load, and with 1,344 rulings by the end, the hubs ranked 6,277 of its 8,640 epochs of 0.1 s.

| Epochs | Leader's heap; resident | Follower's restart CPU; resident then | Cloudlet's restart CPU |
|---|---|---|---|
| 288 | 102; 247 MB | 0.29 s; 98 MB | 0.10 s |
| 2,016 | 133; 380 MB | 0.59 s; 169 MB | 0.08 s |
| 4,320 | 130; 386 MB | 0.72 s; 199 MB | 0.11 s |
| 8,640 | 129; 426 MB | 1.30 s; 250 MB | 0.17 s |

## What still grows

The register, the incidents and the announcements must be kept, and they are in memory. So are the rulings, and each event that one names stays in the catalog, which goes to every hub with every step: about 250 bytes of JSON a ruling.
A cloudlet that has lost its cache is sent every closing in force. [A summary](summary-of-history.md) has since removed most of that growth.
At 2a105fab, `crest verify` passed over all 7,042 epochs that a quickened month had ranked.

## An idle leader

Raft tells each follower of its commits 33 times a second. Holding back the requests that say nothing (82851744) cut an idle leader from 11.6 to 8.3 CPU-s in five minutes, and a follower from 7.8 to 6.7.
That is a hundredth of a core, for up to half a second more at a handover, so it was reverted. The guess had been that those requests were most of it.
