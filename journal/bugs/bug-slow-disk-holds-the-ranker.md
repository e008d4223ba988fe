# A leader on a slow disk neither heard its links nor handed over

- **Found by** `TestHubs/a_leader_that_no_cloudlet_reaches_hands_over`, once, on an overloaded machine.
- **It showed** so: The leader published rankings that lacked every cloudlet for a minute, and handed over only when it was shut down.
- **Cause:** The ranker published until no step was finished. If a commit outlasts an epoch, a step without cloudlets always is, so it never came back to its links or to the order to stop.
- **Fix:** It breaks off after a second, hears its links, and goes on.
- **Test:** `hub.TestARankerOnASlowDiskStillStopsWhenItIsTold`.
- **Cost:** None that was measured.
