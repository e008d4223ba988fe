# A withdrawn report's photo and text stayed

- **Found by** model testers of clients' records and the calls.
- **It showed** so: For good after a cut, an outage or a restart, and always beside the first ranking that did not count it.
- **Cause:** An item showed until a notice came. Only the newest ranking's were asked about, and "cannot count" was taken for "still counts".
- **Fix:** An item shows only once its cloudlet has confirmed it at or after the ranking's cut, by its list or by an answer. The ledger keeps the highest such cut.
- **Tests:** `test.TestNoRankingShowsAWithdrawnPhotoEvenForAMoment`, `TestMissedEpochsShowNoPhotoThatWasWithdrawnDuringTheOutage`.
- **Cost:** Photos and texts from a cloudlet with new reports are absent for up to a round trip after each ranking. In 30 epochs of `TestTurnover` the median wait for one photo of every event went from 1.79 to 1.81 s, and for three from 2.32 to 2.42 s. Items of an earlier release stay shown until they are asked about.
