# A fire during a hub outage was never announced

**Found by** a model tester, with `events/second_fire_in_outage_not_late`. 200 reporters came and faded in missed epochs. The last ranking before had 2 at that place.

**Cause.** A missed epoch announced nothing that the ranking before it had shown, however long before.

**Fix.** That ranking counts only if its window shares an epoch with this one.

**Test.** `TestWhatCameAndWentInAnOutageIsAnnouncedAsLate`.
