# The halves of a split differed from the judge's

**Found by** `torture.TestEveryKindOfFault`, once, on a machine whose load average was over 150. The record was not kept.

**How it showed.** Ruling 7 split a fire, whose pins lie in two crowds 60 m apart, into E-4 and E-94. These are scores, with reporters in brackets:

| Epoch, revision | Published E-4 | Published E-94 | The judge's E-4 | Its other half | Both sums |
|---|---|---|---|---|---|
| N + 1, 1 | 29 (8) | not ranked | 24 (7) | 17 (5) | |
| N + 1, 2 | 49 (15) | 32 (12) | 44 (15) | 37 (12) | 81 |
| N + 3, 1 | 38 (16) | 22 (10) | 31 (14) | 29 (12) | 60 |
| N + 3, 2 | 45 (18) | 22 (10) | 31 (14) | 36 (14) | 67 |

The sums agree, so nothing was lost. But equal numbers of reporters with unequal scores mean that reports lay on the wrong side in both directions. So the border did not run between the crowds.

**Cause.** A border is drawn once, from the sample at hand, and a place divides any crowd. A split waits for a missing cloudlet. If that returns after the window has passed, the sample may be a few new reports, all of one crowd.
The border then runs through that crowd, at any angle, for ever. In a unit test with 7 to 11 such reports it put 8 to 12 of one crowd's 20 reports with the other. With fewer, the split was dropped as dividing nothing.
That has the torture's signature, but without the record it cannot be proved to be the same event.

**Wrong guesses:** that the split was still waiting; that the judge and the product differ on corrected or carried reports (no ruling names their event).

| Option | Why, or why not |
|---|---|
| Draw the border from the ruled place and the event's old middle | It cuts the larger crowd if the part that is split off is the larger |
| Wait until the two parts plainly lie apart | A flood's parts never do |
| **Once half the window has passed, wait for 12 reports,** unless the parts plainly lie apart | Chosen. The wait is announced, ends when the event fades, and a new ruling is carried out at once |

**A second fix.** If only one part was still reported, 12 reports of it were divided. A late split of one scene by place now waits until its parts lie apart, however many report.
The test failed with 12 reports without that. The cost is that a late split of two overlapping crowds waits until it is ruled anew.

**A wide event's** parts never lie apart, so it has [its own fix](bug-late-split-of-a-wide-event.md).

**Test.** `learn.TestALateSplitDrawsNoBorderFromAFewReports`. The judge now lets a split wait in that case too (`mayWait`), by its own count of the receipts.
