# The lead went again and again to a hub that could not answer

**Found by.** A model tester of the hubs

**How it showed.** Most rankings were empty while a follower's replies to cloudlets were dropped.

**Cause.** Hearing was taken for a link, and nothing remembered a failed turn.

**Fix.** A hub that heard cloudlets in its turn and linked none claims to hear none for an hour.

**Test.** `TestAHubThatHeardCloudletsAndLinkedNoneClaimsNoneForAnHour`, written after the fix.

**Cost.** Such a hub still gets one turn of 30 s an hour.

**Tried and failed.** Nothing.
