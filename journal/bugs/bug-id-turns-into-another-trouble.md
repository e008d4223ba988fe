# An outage's ID turned into looting

**Found by** a model tester, with `wide/id_turns_into_another_event` and `SEED=13764`.

**How it showed.** "Power out at Belmont Grocery" became "Looting or violence at Belmont Grocery", with the same ID and owner.

**Cause.** The earlier guess, that a main kind is spared, was wrong. An outage is a need, and any hazard with an eighth of a group's reports names a need's row. `partHazards` took out only the reports that the entry had never matched, and two stray ones had taught it the kind.

**Fix.** `learn/usurpers.go`. Once an event has had about four reports that surely tell of its kind, an unrelated kind that would rename it is parted from it, and the two do not merge again. Casualties, kinds that share a third, and a crash's aftermath are not unrelated.

**What failed.** The first form did not ask whether either kind was sure. Troubles that the lexicon lacks, such as a swaying crane, get many guessed kinds, and were cut up by them. One night's districts lost 2.9 points. `Height.Guessed` now spares them.

**The same mistake elsewhere.** After a split or a merge, an entry took its group's commonest kind by any margin, so two kinds could take turns. It now needs twice as many, as at other times.

**Test.** `events.TestAnIDNeverTurnsIntoAnUnrelatedTroubleAtItsBuilding`, for any two of six troubles.

**What stays.** An ID can still pass to a neighbour of its own kind, and a guessed kind can change to another guess.
