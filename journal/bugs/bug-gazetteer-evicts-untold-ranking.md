# A third gazetteer cost a returning cloudlet its book

- **Found by** `crest-bench torture --apart`, seed 2: "p000 has forgotten the rankings before step 85". One revision lacked that cloudlet's moves, and named it in `moved_without`. No score or ID was wrong.
- **Cause:** p000 was cut off just after a revision of an old epoch, which read by the older of its two vocabularies. A third gazetteer was loaded meanwhile. It returned during a step, so the hub sent the gazetteer before any question, and the gazetteer took the older one's slot. The note of that revision could then not be repeated.
- **How we know:** The record has that order of events, but not the link's messages, so [the other way to lose a book](bug-restart-forgets-moves.md) is not ruled out. A model fleet that returns at every half second of an epoch lost its book in 29 of 120 runs.
- **Wrong guesses:** the crash loop and the new leader. Neither is needed.
- **Fix:** A delivery's last parcel waits while the cloudlet has yet to be told of a ranking by the vocabulary that would go. Any question brings those notes.
- **Cost:** In that case the cloudlet can read by its earlier gazetteer for one more step.
- **Test:** `rounds.TestANewGazetteerCostsAReturningCloudletNoBook`. The torture was not run again.
