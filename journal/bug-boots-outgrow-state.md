# Thousands of boots without a hub could outgrow a cloudlet's state

**Found by.** [The tape's design](report-tape.md) estimated it at 3,000 boots.

**Cause.** The timeline kept an entry for every boot that saved reports and heard no hub.

**Fix.** It keeps the last 256 of an outage. Earlier reports are dated at the start of the first of those, which is never too early.

**Test.** `clock.TestThousandsOfBootsWithoutAHubTakeLittleRoomAndDateNothingEarly`.

**What is left.** Separate outages still add up over a log's life. Folding their entries would move cuts that rankings have used.
