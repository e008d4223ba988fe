# Cloudlets went on by the old time after the fleet's clock was set

**Found by.** Two model testers, `core` and `operator`.

**How it showed.** After `crest accept-clock`, new reports counted in epochs long past. A cloudlet whose link had become slower ignored the hub's
clock for 44 minutes.

**Cause.** Nothing told a cloudlet of a step before its next reading, and it dropped every reading that was slower than its best.

**Fix.** The hub closes its links when its clock steps, and the command waits 3 s for them to return. A slow reading counts if it differs from the
best by more than both their errors.

**Test.** `link.TestCloudletsFollowAStepOfTheHubsClockAtOnce` and `TestASlowReadingOfTheClockCountsIfItRefutesTheBest`.

**Cost.** One handshake for each cloudlet at a step. One that is cut off still dates its reports by the old time, and they count as late.

**Tried and failed.** Nothing.
