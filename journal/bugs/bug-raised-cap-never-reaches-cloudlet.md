# A raised daily cap never reached a cloudlet that had spent its own

- **Found by** a model tester, with `upkeep/raised_cap_never_reaches_cloudlet`.
- **It showed** so: Its pleas waited, although the operator had lifted the cap.
- **Cause:** New settings travel on the link, which the old cap had closed.
- **Fix:** While an amendment is pending, the leader answers the cloudlet's notice of a spent day with the new cap, under its signature. It answers the last notice at once, too. The cloudlet takes only a higher cap, links, and gets its settings.
- **Wrong guesses:** Answering with any cap on record would have overridden a lower one in the cloudlet's file.
- **Test:** `link.TestARaisedCapReachesACloudletThatHasSpentItsDay`.
- **Cost:** One new kind of datagram, which earlier releases ignore. Behind a NAT that has forgotten the cloudlet, the cap waits for the next notice: about 80 s under a cap of 10 MB, and 3.5 hours under the least cap.
