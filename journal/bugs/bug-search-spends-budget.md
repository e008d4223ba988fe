# A search spent the budget that the link and its call then needed

**Found by.** A model tester of imports, twice: after an outage of UDP, and after a failover on TCP.

**How it showed.** With 12,000 bytes and 5-minute epochs, a call had not come 100 s after a 45 s outage. A cloudlet on TCP was still away 60 s after a failover.

**Cause.** Nothing kept a search from the bytes that its link would need. Hellos and probes took 6,500. TCP then kept a margin of 3,000 whatever was left, each dial
paid for three SYNs and again for its handshake, and the dials went on although a hub had answered. No hello could be sent to the leader.

**Fix.** After its four quick rounds, a search with under 8,000 bytes left calls one address at a time, and dials at tripling gaps. The margin for TCP begins at a third
of what is left, at least 1,500 bytes, and grows as the budget refills. A dial pays for the SYNs that it sent, begins at the hub that UDP has lost, and waits for a welcome before the next.

**Test.** `link.TestASearchOfAnyLengthLeavesTheLeastBudgetRoomForACall` and `TestACloudletOnTCPWithTheLeastBudgetFollowsAFailover`.

**Cost.** A cloudlet that is short of budget, and whose link has ended, can take 75 s to find the leader of three hubs after an outage, where it took 25 s.

**Tried and failed.** Sparing only from 6,000 bytes left: after 280 s of outage, the sparing hellos had eaten into those, and the call waited.
