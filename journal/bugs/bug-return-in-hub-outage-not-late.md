# A closed event that was reported anew in a hub outage was not announced as late

**Found by.** A model tester of the core.

**How it showed.** A fire was resolved, and the hub went down for over a window. Twenty new people reported it. It was in the missed epochs, but
neither live nor in `/v1/late`.

**Cause.** A missed epoch took an event for known if the ranking before had it, although a ruling had closed those reports since.

**Fix.** That ranking counts only if it knew of the closing.

**Test.** `rulings.TestAClosedEventThatIsReportedAnewInAHubOutageIsLate`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
