# A carried log as a replica of its producer's

## The problem

A copy is saved into its carrier's log, so it takes that log's seq, age and census. Eight open bugs at 2664c3bb came from that, and about 1,750 lines decide which log counts a copy.
The proposal was to keep the copies apart, as a read-only replica that answers the rounds in its producer's name. A hub that is sent a quiet cloudlet's votes needs the same type.

## Options

| Option | Result |
|---|---|
| A replica with its own `rounds.Responder`, at the carrier or at the hub | Built and reverted. It counts exports exactly, but see below. |
| Carriers forward only votes, and the hub holds that replica | The same type, with the same three faults. A vote takes 20 bytes and a passed copy 71 (1,000 generated reports), so copies would meet 3.6 times as fast. |
| Every copy ages from its first save, in the carrier's log | Not built. It would delete renewals and lapses, and has the replica's first fault. |
| The hub alone decides what has counted, from the epochs in which it listed the cloudlet | Not built. It would delete the hashes in copies. But a clone's reports, which an operator rescues by export, would pass for counted, and never count. |
| Copies stay in the carrier's log, and keep their identity, age and census | Chosen. |

## The replica

"Try answering the rounds from a replica of a producer's votes" (a9483ec6) has package `rounds/replica`: 177 lines, without I/O. It holds votes by the producer's seq, with gaps, and answers up to a time that its holder has affirmed.
Under the real coordinator, 100 random sets of overlapping exports in any order gave just the scores of their union. Its other three tests show why it did not replace custody:

| Case | With a replica | In the carrier's log |
|---|---|---|
| 12 reports are carried in six epochs after they were saved | None is in the current ranking. They appear in a revision of their own epoch. | They count now, for a window. |
| A second export fills a gap, or the producer returns with its whole log | The hub has counted another log under that name, and says `data-lost`. | The rules hand the runs over. |
| The producer returns with a new disk, and ten phones report again | 20 reporters. | 20 reporters, until the copies are home. |

The first matters most. A memory stick usually takes longer than the window of 30 minutes, so a site that is served only by hand would never be on the board.
Giving a replica arrival times and a history of hand-overs brings custody back. Calls, photos, texts, corrections, the mirror and `crest verify` would also each need a second way to name a copy. That part was not built.

For a quiet cloudlet none of the three arises, since its votes come in order, on time and from one source. Start from that commit. It lacks a way to read votes again after a new vocabulary or mute, durable censuses and books, and the producer's own hash of its log.

## What was done instead

Each change was measured alone, on real processes with 3 s epochs, one run each.

| Change | Case | Before | After |
|---|---|---|---|
| The carrier that counts keeps its turn, and copies move to the fuller one | 30 copies count at p1, and 40 others reach p2, on 12,000-byte budgets | The first fire has 0, 20, 30 reporters | 30 throughout. The second fire comes two epochs later than before. |
| The rules give a returned report its age | Nine reports go home by the hub, six epochs into a window of 14 | Value 12, falling to 5, then 0 | 8, falling to 0 |
| The same | They are imported at their own cloudlet | 13, and still 2 after 17 epochs | 8, falling to 0 |
| [A census gains carried reports](census-of-carried-reports.md) | Earlier reporters of a resolved fire write again, and are carried | It is back with 12 | It stays out |

Three more have only unit tests:

- A renewed copy without a reporter has its first entry's identity. It could count at a value of 1 in 6, and now has at least 4.
- A copy has the hash of each unconfirmed answer, at 8 bytes each.
- An all-clear that names no place is renewed together with the report that it ends, so an earlier report that is carried in no longer outlives it.

This is more code, where less was the aim: about 660 lines more without tests.

## Wrong guesses

The model of `custody.decide` gained the property that no copy stops counting before it has faded. It refuted the first version twice, each time within 12 cases:

- *A carrier that holds a copy can count it.* Its own entry may have faded while it waited. A run that changes hands within its first window is now made ready again.
- *Each run can go to its fullest holder, and one carrier be chosen afterwards.* That sent two runs to two other carriers, and the one that had both was no longer a candidate. All holders are now compared at once.

A third was caught by arithmetic. *Copies should move to the carrier that counts.* With 30 there and 3,000 elsewhere, that takes 140 epochs on 12,000 bytes, and the other way two.

## What no design can do

`lost-disk-doubles-carried-reporters` stays. The carrier and the new disk each have a set of phones, and the exact count is the size of their union.
To tell even whether two sets of n meet takes about n bits, and a budget is fixed, so for large n some rankings come before the answer. They must then leave out the copies, leave out the cloudlet, or count a phone twice.
The first was [tried, and lost a fire](bugs/bug-lost-disk-doubles-carried-reporters.md). The second hides new dangers. The third is kept, and those rankings are partial. At 64 kbps, about 3,000 copies pass in one 5-minute epoch.

For the same reason a second carrier's new copies wait until they have met the first one's. The old test demanded that both count before a byte had moved. Its replacement demands that nothing which counts drops out.
