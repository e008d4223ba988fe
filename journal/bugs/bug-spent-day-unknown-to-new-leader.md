# A cloudlet at its daily cap was `unreachable` after a failover

**Found by.** A model tester of the core.

**How it showed.** The reason was `budget` under the old leader, and `unreachable` for hours under the new.

**Cause.** Followers dropped the notices, and the new leader opened a link that cleared its own.

**Fix.** A follower's port keeps the last notice, and a new leader does not speak first to such a cloudlet.

**Test.** `link.TestANewLeaderKnowsWhoseDayIsSpent`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
