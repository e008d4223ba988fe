# A merge during an outage kept the lighter ID

**Found by** a model tester, with `merge_in_outage_keeps_lighter_id`. A fire of 50 at a missing cloudlet was merged with a row of 10, whose ID, name and place survived.

**Cause.** `heaviestFirst` went by a partial ranking.

**Fix.** It adds what the missing cloudlets were last known to give each event.

**Test.** `TestAMergeKeepsTheHeavierIDAlthoughItsCloudletIsMissing`.
