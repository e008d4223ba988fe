# Thousands of boots without a hub could outgrow a cloudlet's state

**Found by.** [The tape's design](../report-tape.md) estimated it at 3,000 boots.

**Cause.** The timeline kept an entry for every boot that saved reports and heard no hub.

**Fix.** It keeps the last 256 of an outage. Earlier reports are dated at the start of the first of those, which is never too early.

**Test.** `clock.TestThousandsOfBootsWithoutAHubTakeLittleRoomAndDateNothingEarly`.

**Separate outages** still added up over a log's life. Past 2,048 spans or gaps, the oldest are now folded into one. Their reports get the latest of their stamps, and the cuts among them are refused, not moved.
So an epoch from before that many boots can no longer be revised with this cloudlet. `clock.TestThousandsOfOutagesFitARootAndMoveNoCutThatIsGiven` shows it.
