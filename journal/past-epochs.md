# What a past epoch goes by

## The problem

A revision is counted under the catalog that its epoch had. But its reports are read now, the state has moved on, and a missed
epoch has no catalog of its own. New torture seeds and new stories on real processes found a wrong answer at each of these seams.

| Seen | Cause | Now |
|---|---|---|
| Ten unannounced ID changes in three runs, all after a new gazetteer | A cloudlet holds two vocabularies, so it read an old epoch by words that its catalog never knew. A guard then founded the event again, and the copy later won. | Once a past epoch takes a sample, its events also go by the names that they got later. |
| The same, for an event that no ranking had shown | Only published events had their names read anew, and a revision published another. | All are read anew. |
| A missed epoch showed a merge undone an epoch early | It took the next ranking's catalog, from which an undo or a split cannot be taken out. | It takes the earlier catalog if only that has its rulings. |
| A false event with 4 new reporters against 8 was in a revision | Its return was a flag, and a later epoch had set it. | The return has an epoch. |
| 59 saved reports were never counted | Accepting a clone's loss dropped the mark with its gaps. | The ledger keeps the gaps, for the same log. Keeping them in memory lost 20 more reports to a restore. |
| A late event had no photo | Photos came from its last ranking, and a new leader resumed only events without a text. | They come from its peak or any other late ranking, and the search resumes. |

## Choices

**Later names are lent only when a sample is taken.** Lending them in every revision would change the scheme, so each would need
every cloudlet's answer again and not only the straggler's. If no guard is heavy, nothing is founded, so nothing can be founded twice.

**A split waits unless its parts plainly lie apart.** With one part's cloudlet cut off, a split by position divided the other part,
and the ruling was spent. Always waiting would be simpler, but a cloudlet that is gone for good would then block it under `--window all`.

## Still open

- A missed epoch with rulings on both sides of it, between two rankings, still takes the later catalog.
- If a clone answered for an epoch, the original has another cut there and is left out of its revisions. 13 of its reports thus never counted.
- An unpublished event that a review drops as redundant has no redirect, so a revision might still publish it. This was read, not seen.

## Wrong guesses

Restarting a cloudlet did not reproduce the second ID, since it starts with the cluster's first vocabulary. Restarting the hub did.
Five sorts of violation were the judge's: it held a returning ID to a part that had been split off, dated enrolments by the epoch's end
and not its Learn, expected a muted sender's originals, wanted a cloudlet back in an epoch that a restore took back, and did not know
that a report which counted at half its value or less still calls for a revision.
