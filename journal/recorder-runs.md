# Runs of the recorder

A model tester's recorder runs real processes under load and faults, and checks what clients saw against the promises. Every run is listed.

| Code | Seed and options | Breaches |
|---|---|---|
| d2f32024 | 4801, 220 s, `--roam 0.1` | R2 13, R4 88, U4 131, O1 10, R9 2, C19 4, C3 2, C9 1, R8 1. The whole machine stood still for 12, 9 and 86 s, and the hubs ignored the wall clock's jumps. The checks of R4, U4, O1 and R9 go by that clock. |
| With gathering and a larger share for corrections | 4801, the same | C19 2, C3 3, R8 1 |
| The same | 4811, 200 s, one hub, districts | A8 3, C19 2 |
| The same | 4812, 200 s, three hubs, districts, mirrors | A8 8, C19 1, U14 1, R8 1 |
| With endings, rivals and kept claims too | 4821, 200 s, one hub, districts | A8 17, C19 4, C3 3 |
| The same | 4822, the same | A8 6, C19 4, C3 2 |
| The same | 4823, the same | A8 16, C19 1 |
| The same | 4831, 200 s, three hubs, districts, mirrors | A8 36, C3 1 |
| The same | 4832, the same | A8 1, C19 2, C3 2, C4 1 |
| The same | 4833, the same | A8 34, C19 1, C3 3 |
| With reports in transit, lapses at carriers and kept endings | 4841, 200 s, one hub, districts | A8 4, C19 2 |
| The same | 4842, the same | A8 1, C19 3 |
| The same | 4843, the same | A8 2, C19 3, U14 1 |
| The same | 4851, 200 s, three hubs, districts, mirrors | A8 8, C19 2, C3 1 |
| The same | 4852, the same | A8 4, C19 1, C3 1 |
| The same | 4853, the same | A8 1, C19 2, C3 3, C9 1 |

No run passed the checker as it is. The traces below are of the runs up to 4833. The last twelve broke no promise on saving, carrying, corrections or scores.

| Breach | Trace |
|---|---|
| A8 | `/v1/changes` now gives each announcement its events' present `districts`, which new borders change. A copy of the checker that ignores that field finds no breach. |
| C19 | An undo now takes the owner back. A copy that leaves out undone decisions finds no breach. |
| C3, C4 | That copy still finds 10 in runs 4821 to 4833. Four were read. In two, an assignment beat a closing that was made elsewhere without seeing it. In the others, a caller had rows at two cloudlets, and the row stayed listed. Whether those are right was not settled, and the other six were not traced. |
| U14 | An undone `mark-false` gave an incident its earlier status back, which the checker does not model. |
| R8 | The checker marks it as known. It was not traced, and neither was C9. |

## The breaches of C3, settled

Seeds 4901 to 4903 ran at 537fd44b, and broke A8, C19 and five times C3. Each of the five rows had an owner, answer or reopening that no closer across a cut had seen. It stayed in sight with `conflict`, as the manual says. The checker has the older rule, by which a closing wins.
A copy of the checker with today's three rules passes those runs. Its first version also passed three records that a model reviewer had doctored, so the reviewer tightened it until it failed them.

## After the speed work

A model tester ran three seeds at e20281ca, with three hubs 600 ms apart, districts, and faults of hubs only. No ranking was wrong. **None of these flags is traced,** and the seeds were not run on earlier code.

| Seed | Flags |
|---|---|
| 9201 | R2: 15 corrections had not arrived by the end, eight of them behind a budget of 12,000 bytes. SC4: one list of scenes was out of order |
| 9202 | O6: two provisional IDs were never merged. O4: three cut-off decisions were lost. The hub that held both was emptied later |
| 9203, with `--carry` | C22: six receipts went from `left: true` to false at a switch. OP1: a message of a closed call came back as an open one. P3: hiding a photo just after the switch gave 404. The checker then crashed, so the run is only partly judged |

Its own script aimed 44 faults at the cut, or at a ranking's first showing between far hubs. All 93 rankings were exact and stayed fixed, ten of them from an understudy. Hubs of 21001be6 were replaced one by one without loss, but two new hubs beside an old one once had no leader for 12 s.
It tried no change of members, restore, rolled-back disk or five hubs.

A second tester made four runs, one of them with the race detector, and no ranking or photo was flagged. Seed 31004, with `--carry`, had C22 too, eight times. Seed 31001 had R2, O4, O5 and C22 at a link of 12,000 bytes, after only 60 s to settle. One list of unowned scenes was out of order.
Its own scripts put rulings, new rules, restarts and a leader's death between the learning cut and the cut, and stalled slow links among 100 cloudlets. They found nothing.

## Those flags, traced

A model tester ran seeds 52101 to 52106 at 57703f77. No score differed from the recount, no report was lost, and no budget was exceeded. It narrowed its copy of the checker in six places, which nobody else has read.

| Flag | Trace |
|---|---|
| C22 | A bug: a cloudlet deleted its replies at a switch. Fixed |
| OP1 | Two bugs: a receipt's reader, and a cut-off hub, reopened closed calls. Fixed |
| SC4, P3 | The checker's. `show=news` has its own order, and the photo was an ended operation's |
| R2, and O4 on 12,000 bytes | Only slow: 120 corrections took 15 to 17 epochs, and all arrived |
| The other O4, and probably O6 | A wiped hub, which is a stated limit |
| O5; R13 in seed 52106 | Not traced. In the second, a phone counted twice across a switch, in partial rankings |

The recorder has not been run on the last of the fixes that followed.
