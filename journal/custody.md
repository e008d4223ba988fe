# Who counts a report that is carried by hand

## The problem

A shelter without a link sends its export to a neighbour on a memory stick. At 068a042 the cloudlet had to be stopped for that, and when its link returned, 30 reporters counted as 60 and took rank 1 in a complete ranking.
Sums add up only if no reporter is in two of them.

## Options

Only the last was built (2fb60ef3, 13bed073, 1671c8cf).

| Option | Why not |
|---|---|
| Remove doubles at the hub | It sees sums, and not reports. |
| Have the export mute the reports at home | A lost stick then loses them, and two neighbours still count them twice. |
| Have the carrier count them whenever the first cloudlet is missing | Who is missing is known only at the end of a round, after the carrier has pushed. |
| The rules name one cloudlet for each run of origins | Chosen. |

A copy is mute until the rules give its run to its carrier, and the same rules make the first cloudlet leave the run out. All sums of a ranking are made under one version of the rules.
So no choice of the leader can count a report twice, and `crest verify` repeats the choice without knowing why it was made. A bad choice can only leave a report out for a while.

The price is that a change of custody is a change of rules, after which cloudlets read their windows again. A flapping link causes two for each flap.

## What was tried on real processes

Four cloudlets behind 600 ms links with 2% loss, 6 s epochs, and 30 reports and a call at one that is cut off. One run each.

| Story | Outcome |
|---|---|
| Imported twice, at two neighbours, back home and on from a carrier; the carrier cut; the leader killed; five flaps | No revision had more than 30. The first revision after a cut could have 0, and was marked partial. One call. |
| The carrier is cut off too, for longer than the window | Counted when it returned, and faded. A second carrier did not bring them back. |
| A folder of 068a042, exported by this release before and after the upgrade | Counted once. |
| Corrections and withdrawals at three cloudlets | 28 where 22 is right. [Fixed](corrections-across-cloudlets.md#together-with-carried-copies), and then right on 12 KB budgets too. |
| The event is resolved, and its reports are then carried | It [came back](bugs/bug-moved-reports-reopen.md), since closings still went by seq. |
| An export that 068a042 wrote | [61 for 31](bugs/bug-old-export-counts-twice.md). |

The torture's faults `carry` and `roam` now do the like. The judge learns the seqs of copies and notes from the final exports, requires that each follows from something that a client sent, and recomputes each ranking under its `carried`.

## Wrong guesses

- *A carrier that was chosen still has its copies.* The model of `decide` found that one which had lost its disk kept the custody.
- *An export shows by its first line.* One that a tool had indented, or whose first line was cut, went to the reader of other files, which drops origins. It is now known by any origin near its start.
- *Any holder of a copy will do.* A shelter sent one export to a neighbour, and a later one to another. Each kept the run that it had first, so 15 people who had reported in both runs were 30 reporters, and as "new people" they lifted a `mark-false`.
  A run that is still in the window now moves to the holder with the most of that cloudlet's reports.
- *Preferring the fullest holder is enough.* If no holder had all the reports, as when an export was cut in two, each kept its part, and a device in both parts was two reporters.
  A producer now has one carrier at a time. A holder with copies that have never counted gets a turn, and then the fullest has it back.
  Letting each turn last until its reports had faded would have made the last holder wait two windows for each one before it.
