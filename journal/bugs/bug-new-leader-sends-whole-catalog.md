# One cloudlet's catalog held a failover for 12 s

- **Found by** a run of a region at full size. After the election, one cloudlet was sent 56 KB, and the ranking came 12.5 s after the cut. `lab/sim` showed the same with 300 cloudlets.
- **Cause:** That cloudlet had only its part of the catalog, and a push under a part was never copied to the successor. The new leader judged the whole catalog by the link's rate, and not by its four round trips.
- **Fix:** [The successor can now check such a push](../an-understudy.md#cloudlets-on-parts-of-the-catalog), and counts the round trips if it must ask again.
- **Tests:** `sim.TestANewLeaderUsesAPushThatWasMadeUnderAPart` and `sim.TestANewLeaderAsksAgainIfACopysPartLackedAnEvent`.
