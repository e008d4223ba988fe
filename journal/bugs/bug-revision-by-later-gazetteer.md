# A revision lost reports that were read by a later gazetteer

- **Found by** the torture, with seed 94027.
- **It showed** so: Revision 1 gave an event 1029, and a revision after a restore gave it 974 at the same cut. Three more events were 2% to 6% low, and one dropped out. `crest verify` agreed, since it runs the same step.
- **Cause:** A cloudlet that no longer holds a past epoch's vocabulary reads it by a later one, in which "Fendakgul" is "Fendakgul Hall". The epoch's catalog lacked that name, so reports without a pin matched nothing.
  [Later names were lent only once a sample was taken](../past-epochs.md), and these reports were too few to make a guard heavy. No restore is needed: a plain revision or a missed epoch does the same with such a reader.
- **Fix:** If the words have changed since the epoch, and a producer does not read by the epoch's own, its events go by their later names from the first count.
  Replayed from the torture's logs, the step gives all five events the judge's scores.
- **Test:** `events.TestAPastEpochCountsEveryReportAfterANewGazetteer`. 10 of its 18 cases failed before, with 300 or 302 of 306 reporters.
- **Cost:** Such a revision has a new scheme, so every producer counts again, and it [may wait for a dead one](bug-revision-lacks-dead-producer.md).
- **Wrong guess:** That the restore had lost the snapshot, so that today's catalog met the old words. The replay showed the reverse. A missed epoch with the later catalog and old readers counted right in the test.

## A gazetteer that no catalog has learnt

Only the names of today's catalog can be lent. The same scene gave 300 of 306 if the readers' gazetteer had since been withdrawn or replaced, or if no Learn had used it yet.

Such a revision now takes its sample before it counts. A listed place in the sample carries its aliases, so an event that went by one of those gains the new name (`step/renamed.go`).
That costs one more exchange, and only for these revisions. A name that no sampled report uses is not learnt. `TestARevisionCountsEveryReportThatIsReadByAWithdrawnGazetteer` shows it.
