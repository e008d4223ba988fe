# What a past epoch goes by

## The problem

A revision is counted under the catalog that its epoch had. But its reports are read now, the state has moved on, and a missed
epoch has no catalog of its own. New torture seeds and new stories on real processes found a wrong answer at each of these seams.

| Seen | Cause | Now |
|---|---|---|
| Ten unannounced ID changes in three runs, all after a new gazetteer | A cloudlet holds two vocabularies, so it read an old epoch by words that its catalog never knew. A guard then founded the event again, and the copy later won. | Once a past epoch takes a sample, its events also go by the names that they got later. |
| The same, for an event that no ranking had shown | Only published events had their names read anew, and a revision published another. | All are read anew. |
| A missed epoch showed a merge undone an epoch early | It took the next ranking's catalog, from which an undo or a split cannot be taken out. | It takes the earlier catalog, and carries out the rulings since. |
| A missed epoch between a merge and its undo showed no merge: 18 wrong scores in one torture, 2 in another | The first fix took the earlier catalog only if no ruling lay between. | As above. |
| 13 saved reports were never counted | A clone had answered for their epochs, and a gap was dropped wherever the cloudlet was counted. | A gap that reaches past the counted cut brings a revision. |
| 104 reports from before a retirement were never counted | The cloudlet was cut off, retired and enrolled again. Its gap ended in an epoch without it, and was dropped whole. | The last epoch that it served is revised. |
| A published ranking lost a photo | It had taken the place of a muted sender's, and the mute was undone. | Such a place is given up for good, as a hidden photo's is. |
| An event counted a stranger's reports under that one's name | With two gazetteers in the fleet, one name was read as "X" and "X Hall". The rarer form passed for a nickname, so the event seemed freely named and adopted a lone report. | A gazetteer's spelling is no new name. Over 2,100 samples of a torture's reports with mixed readers, 166 fusions fell to 0. |
| A false event with 4 new reporters against 8 was in a revision | Its return was a flag, and a later epoch had set it. | The return has an epoch. |
| 59 saved reports were never counted | Accepting a clone's loss dropped the mark with its gaps. | The ledger keeps the gaps, for the same log. Keeping them in memory lost 20 more reports to a restore. |
| After a hub outage of 295 epochs, the board gave a late event 16 of its 100 reporters | Missed epochs are ranked from the newest back, and only the first announces the event. | The board looks back through the missed epochs for its peak. |
| A late event had no photo | Photos came from its last ranking, and a new leader resumed only events without a text. | They come from its peak or any other late ranking, and the search resumes. |

## Choices

**Later names are lent only when a sample is taken.** Lending them in every revision would change the scheme, so each would need
every cloudlet's answer again and not only the straggler's. If no guard is heavy, nothing is founded, so nothing can be founded twice.

**A split waits unless its parts plainly lie apart.** With one part's cloudlet cut off, a split by position divided the other part,
and the ruling was spent. Always waiting would be simpler, but a cloudlet that is gone for good would then block it under `--window all`.

**A clone's epoch is revised only for a higher cut.** A lower one looks the same as a rollback's, whose reports were all counted, and
revising that would take reports out of a ranking. Telling the two apart needs the log's hash at each cut, and the ledger keeps only the last.

## A day's outage

Three real cloudlets had 1 s epochs and a window of 6. One was cut for 295 epochs, and got 950 reports meanwhile. It was in a complete ranking
1.1 s after the cut healed, and every report had been counted after 4 s, or 16 s on a budget of 12 KB. With the hub down instead, it took 7 s.
No ID changed. These are single runs, polled every 3 s.

## Three doubts, since settled

- A missed epoch after a split takes no later splits and undos: `rulings.TestThePartsOfASplitLieAtTheirOwnPlacesInEveryEpoch`.
- Steps now keep each log's hash, so an epoch that a clone answered for is revised whatever its cut: `rounds.TestTheLogThatIsKeptCountsWhateverACloneAnswered`.
- A revision can publish an event that a review has since dropped. The next ranking then announces where its reports went: `rulings.TestAnEventThatARevisionPublishesAfterItWasDroppedLeadsToItsHeir`.

## Wrong guesses

Restarting a cloudlet did not reproduce the second ID, since it starts with the cluster's first vocabulary. Restarting the hub did.
Five sorts of violation were the judge's: it held a returning ID to a part that had been split off, dated enrolments by the epoch's end
and not its Learn, expected a muted sender's originals, wanted a cloudlet back in an epoch that a restore took back, and did not know
that a report which counted at half its value or less still calls for a revision.

A second look at those five kept three as they were. The last goes beyond the plain rule that a revision has a larger set, for the sake of events
that a faded count would leave out. The mute excused a missing original even after its undo, and the restore's excuse could never apply; both are tighter now.
Three more violations were the judge's. It compared seqs across a cloudlet's logs. Of several logs it took the one with the fewest violations,
so two wrong scores came out as one wrong cut. And it broke a tie by an ID that no ranking had shown.

Two later ones were too: a form that broke off in its photo takes one seq for its text and another for the retry, and a query by kind
does not count a denial that its sender followed with a report of another kind.

The first of those excuses was too wide: it covered any retried form, and now needs a photo and an attempt that got no answer. `crest verify` was also too kind. A loss that failed no step,
as a clone's, excused the first wrong ranking after it, however late; the doubt now ends where the fold agrees with a checkpoint. And it was once too harsh: a clone brings a revision even
of a complete ranking, whose neighbours' snapshots the fold had dropped.

Two of three runs of a build that drafts every push and keeps nearly all votes on disk broke `exact`, and neither mechanism was to blame. A gazetteer had reached a cloudlet between a Learn
and a late Rank that had no Learn of its own. Its unpinned reports then named "Quoruslut Hall", which the catalog did not know yet, and an event lost about one report in a hundred for an epoch.
A Learn now rereads the names as soon as the rules change. Giving such a Rank a Learn would have cost a late ranking two more exchanges. An event that is founded in between, from old readers alone, still has the gap.

The stranger's name was first blamed on rare names, which Rank never learns. Giving one step's reports to `Grow` alone showed the cause.

A cloudlet once stayed out for 19 s after a hub's restart. The hub answers unproven packets once a second, and the old session's probes drew
every answer, so no hello got a welcome. Notices now leave two answers for welcomes. With the first notices lost, 36 of 40 simulated
restarts took over 3 s before, and none after.
