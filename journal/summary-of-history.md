# A summary of the sealed history

## The problem

After [a state's month](a-states-month.md), a hub took 8.3 s and 12 CPU-s to start, against 0.7 s after a day. It read 35,000 steps and 86,000 handlings again, and packed a third of a million retired events anew.
The first page of incidents then took another 1.5 s.

## Options

| Option | Verdict |
|---|---|
| Decode the same facts faster, skipping their bulk | Not built. By arithmetic about 2.5 CPU-s, which still grows |
| The register and the incidents in Pebble, as the calls are | Not built. The step would need I/O, and the incidents a second set of rules |
| A dump of all memory | [Rejected before](sealed-history.md): a forgotten field would lose a ruling |
| **A dump of what steps and handlings leave, with every other fact kept as it is** | Chosen. A new kind of fact is still replayed by default |

The summary is no part of the record. It is in no snapshot or backup, and it has no migration. A start uses it only if its checksum, the program's version and the ledger's lineage all agree, and otherwise reads the facts.
`crest verify` never uses it. The test's model is the same folder, opened without it.

| What grew | Before, by estimate | Now |
|---|---|---|
| The register | 77 MB, and as much again at a leader | Full blocks are mapped files |
| The incidents' book | 65 MB of maps and pointers | 21 MB of arrays, stored as they are |
| Announcements and handlings | 27 MB | Packed, 128 to a chunk |

## Result

`BenchmarkHistory`, one run each, with a load average of 60 to 300. The parts were not timed apart.

| History | Ready after a kill; CPU | Resident then | First page |
|---|---|---|---|
| A month, at 2a105fab | 8.26 s; 12.1 s | 520 MB | 1.55 s |
| A day, at 0b870a95 | 0.15 s; 0.50 s | 152 MB | 0.12 s |
| A week | 0.52 s; 0.97 s | 292 MB | 0.22 s |
| A month | 0.76 s; 1.08 s | 341 MB | 0.16 s |

The first week's rise is the sample texts, which then reach their cap. Their 24 MB take about 100 MB of heap, as each is a whole report with a key in two maps.
After that a hub gains about 2 MB a day. A new hub's snapshot still grows, from 8 to 35 MB, and so does its wait at 1 Mbit/s, from 76 to 332 s.

`BenchmarkQuickenedMonth` has few events, so the summary gains it little. These are one run each, on a busy machine, after a day, half a month and a month:

| | Follower's restart, s | Resident then, MB | Leader's resident MB | Epochs ranked, of 8,640 |
|---|---|---|---|---|
| 2a105fab | 0.18, 0.57, 0.80 | 116, 249, 219 | 256, 418, 431 | 7,042 |
| b75a93aa | 0.22, 0.28, 0.39 | 104, 196, 201 | 196, 428, 464 | 7,704 |

## What it turned up

- **An incident's history could grow without bound.** The new test hung. Each split handed down copies of what was said, and the copies were copied: eight rounds of two events splitting from each other made 2,586 steps of one.
  The first guess was that splitting and merging by turns did that, which is common. A test of that passed on the old code. A word now has one handed-down form.
- **The benchmark hid a second register.** Its hubs had just started, so the leader's rounds shared the ledger's. A leader of weeks hands its own state from step to step. It now takes the ledger's whenever a block has been mapped.
