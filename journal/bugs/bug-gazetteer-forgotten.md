# A cloudlet forgot its gazetteer in an upgrade or with a new disk

**Found by.** A model tester of the operator's tools.

**How it showed.** Calls at listed places had no position, and one fire was two events, until the gazetteer had crossed the link again.

**Cause.** A cache of an earlier format was passed over, and the mirror had no copy.

**Fix.** The vocabulary of 62bce8a is read as it is. The places in the cache of e62e221 serve calls until the hub's vocabulary has come. The mirror keeps the file, and a restore brings it back.

**Test.** `cloudlet.TestTheGazetteerOfAReleaseOutlastsTheUpgrade`; `mirror.TestARestoredCloudletGetsItsRulesBack`.

**Cost.** The cache of e62e221 does not name its version, so it cannot serve rankings.

**Tried and failed.** Nothing.
