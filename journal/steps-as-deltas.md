# A step travels, and is stored, as its changes

## The problem

With hubs 600 ms apart behind lines of 2 Mbit/s, a commit should take one round trip. In a region of 200 cloudlets it took 2.6 to 3.7 s.
We saved every step of a simulated region at its peak (2,000 cloudlets, 300 districts, 40% going dark, seed 71), and replayed them into two ledgers.
A ranking's entry had 1.3 MB, which takes 10 s to reach two hubs. Each revision sent as much, and stored 630 KB, though it changed a few rows.

| Part of a step | JSON | Compressed |
|---|---|---|
| State: the catalog, and the trail of sampled reports | 2.9 MB | 1,010 KB |
| Snapshot, with its catalog | 2.2 MB | 435 KB |
| Ranking, with all districts | 1.1 MB | 168 KB |
| Step and marks | 370 KB | 42 KB |

## The options

KB for one epoch's ranking, and for one of its revisions:

| | State | Ranking | Snapshot | Step and marks |
|---|---|---|---|---|
| Whole, as before | 1,010; 1,010 | 168; 168 | 133; 133 | 42; 42 |
| zstd, with the last text as its dictionary | 432; 378 | 71; 0.9 | 131; 2.3 | 31; 3.1 |
| **A delta that knows JSON** | 79; 16 | 37; 0.5 | 28; 1.2 | 6.4; 0.2 |

The dictionary's figure for the snapshot includes its catalog. It fails on the state since one new byte shifts the trail's base64, and on the rest since nearly every record changes one number.
`base/jsondelta` matches records by ID, writes numbers as differences, decodes base64, and keeps each field in a column. A zstd block for each large column gains 5 to 10% more.

Not built:

- **A delta of the Go values.** It would spare the encoding, but needs a stored schema, and must copy the rules of `encoding/json`. A delta of text gives the very bytes back, whatever the types become.
- **Commit the ranking first, and its state after.** Readers would wait for 50 KB. But a leader that died in between would leave a ranking that no later step can follow.

## What follows from deltas

- All hubs must hold the same text, so the leader encodes it once, and no hub encodes it again. Steps of format 6 may differ between hubs, so nothing is a delta from one.
- A hub that is still fetching its past must take every entry. So it reads only deltas from the newest texts, which it keeps whole. It stores an old epoch's revision unread.
- The snapshot's catalog is a part of its own, and each Learn has one. Its 37 KB of changes then travel before the cut, and the ranking carries 0.3 KB.
- The state's deltas are not kept. They would have been over half of the disk's growth.
- A checkpoint every 24 steps would cost 1 MB an epoch among many revisions, so there is at most one in ten epochs.

## Results

| Region at its peak | Before | After |
|---|---|---|
| A ranking's entry | 1,345 KB | about 165 KB |
| A revision's | 1,327 KB | 3 to 20 KB |
| A Learn's | 1,010 KB | about 350 KB |
| Stored for an epoch's Learn and ranking | 690 KB | 195 KB |
| Stored for a revision | 630 KB | 2.5 KB |
| Stored every 12 epochs: a whole ranking, and a checkpoint | the checkpoint, 990 KB | 1,650 KB |
| A follower's CPU for a revision | 140 to 240 ms | 55 to 75 ms |
| The leader's | 180 to 210 ms | 115 to 200 ms |
| Reading a past ranking that is not cached | 10 ms | 66 ms |

Times are from a busy machine. An epoch stores 38 KB of ranking, 29 of snapshot, 37 of catalog and 12 of steps. Nearly all the rest is facts, with the IDs that a Learn retires.

## The trail

The trail was 71 KB of that ranking, which noted each sampled report of every district's rows. Once quiet cloudlets sent their votes, every ranking had a sample.
A ranking now notes only the top 25's reports, and leaves the others, and a small excess, to the next Learn, as it always did when it had no sample.
With 300 cloudlets in 45 districts (seed 72), the state's delta in a ranking fell from 29 KB to between 12 and 17, and a Learn's rose from 35 to 52. `crest rank` scores the same to the last digit there. The fleet's own grouping was not scored.
The table above is from before both changes.

## Wrong guesses

- We expected zstd to win back the base64 of deltas inside a JSON command. At its fastest level it does not, and entries were 194 and 486 KB. Deltas now follow the JSON as bytes. The figures with "about" are the sums of their parts.
- We first stored every part as a delta. The test of salvage then lost a second step to one flipped bit. Texts under 32 KB are now stored by themselves. Damage to a larger one loses its successors, up to the next whole ranking.

## The queue

`hub/commit` lets a step go at once, gives each other class one command on its way, and shares 32 KB more by urgency.
We began with weighted fair queueing by bytes. A large command goes in pieces for seconds, and would have held a grave call behind it. One command for each class is simpler, and is a least share too.
Revisions have no class of their own: steps are numbered, so one that waited would hold up the next ranking.

## What is left

[A draft](rankings-sent-ahead.md) has since dealt with the first and the last of these.

A ranking at the peak still needs 0.7 s of a 2 Mbit/s line for each hub. A revision still encodes and compares all of its JSON.
The votes of partial rankings take about 1.3 MB an epoch (65 KB for 100 cloudlets), up to 256 MB. A revision now sends only what it adds to them, 0.3 to 2.6 KB for 100 cloudlets.
From one epoch to the next a dictionary saves only a fifth, since the record is coded anew. It would have to be cut by the epochs of its votes.
