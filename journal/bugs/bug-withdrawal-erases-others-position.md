# One withdrawal erased the position that five others gave

**Found by.** A model tester of the core, in the fix of bug-event-keeps-wrong-landmark.md.

**How it showed.** Five witnesses pinned a fire, and a sixth pinned it and took that back. Once the five had left the window, and only reports without pins remained, the event had no position.

**Cause.** Any withdrawn report within the shape passed for the one that had given it.

**Fix.** An entry remembers the most senders that were seen in its shape (`Placers`, up to 16). The shape goes only if as many have taken it back.

**Test.** `events.TestAWithdrawalLeavesThePositionThatOthersGave`, `TestAnEventLeavesAPositionThatAllItsGiversTookBack`.

**Cost.** One number in the hubs' state for each event, which no link carries. A lone witness whose report left the window before another pinned the place and withdrew is still taken for that other.
