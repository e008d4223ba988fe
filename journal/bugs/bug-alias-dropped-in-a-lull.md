# An alias that was dropped in a lull or a cut swapped an ID

- **Found by** a model tester of the core. It is what the fix of bug-dropped-alias-swaps-id.md left.
- **It showed** so: An alias had joined two fires. It was dropped while one had no reports, or its cloudlet was cut off. The other then kept the joint ID and position.
- **Cause:** The IDs were given back only by the first `Learn` under the new words, and that needed reports of both.
- **Fix:** An event that an alias joins keeps the entries of its parts (`Event.Joined`). Once the rules no longer read their titles as one name, `Learn` puts those entries back and announces the split, whatever reports there are.
  It waits while the event's cloudlets are missing, or one still reads by the old words, and the event only grows meanwhile. Parts that pins have since shown to be one stay one.
- **The second fix.** A seeded search with three fires and four changes of the aliases failed 54 of 120 stories before the first fix, and 17 after it.
  Merges in turn lost the earlier parts, and an alias that came while one event had no reports merged nothing, so nothing was kept. Both are now noted, and 1 story in 1,000 fails.
- **Still open**, as `alias-replaced-after-a-lull`: in that story an event's only reports are of the place that it was an alias of, when another alias replaces its own. It is merged, announced, and its own fire returns under a new ID.
- **Tried and failed:** Waiting without holding the event. With one cloudlet on the old words, the evidence split it and merged it again under the wrong ID.
- **Tests:** `events.TestAnAliasThatIsDroppedInALullLeavesEachFireItsID`, `TestAliasesThatComeAndGoInAnyOrderLeaveEachFireItsID`, `TestADroppedAliasPartsNoFireThatPinsShowToBeOne`. `TestNorDoesOneAliasThatReplacesAnotherAfterALull` is marked.
- **Cost:** The state holds up to nine more entries for such an event. One that an earlier release joined has none, and parts by its reports as before.
- **Outcome:** `alias-replaced-after-a-lull` is fixed, and its test is no longer marked. An alias now [lies over its events](../register-of-ids.md), and merges and parts them by their titles.
