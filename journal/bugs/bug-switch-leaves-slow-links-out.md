# A ranking whose cut fell in a switch of operations lacked healthy cloudlets

- **Found by** a model tester, in [a technician's season](../a-technicians-season.md). Once it lacked every cloudlet.
- **It showed** so, on real processes with no fault: Of six cloudlets, those with round trips of 1.2 and 1.8 s were `unreachable` in six first rankings of six.
- **Cause:** A cloudlet links to the restarted hub, is told of the operation, starts again and links once more. That is about eight round trips, 13 s on a slow link. The hub waited as after any start, and stopped at 7 s or at a pause in the calls.
- **Fix:** Before an operation's first step, the hub waits while any cloudlet without a Hello has been heard in the last 4 s, for up to 20 s. It counts that as its own delay. One that was never heard holds nothing up.
- **It caused a new bug,** which a model tester found: a cloudlet with a dead downlink is heard for ever, and held every ranking for those 20 s. So the hub waits only for those that the ended operation last counted.
- **Test:** `rounds.TestAnOperationsFirstRankingWaitsForTheCloudletsThatAreStillSwitching`.
- **Cost:** That ranking comes later. One run each, with one hub and with three, on a loaded machine:

  | The switch, before the cut | Before: lacking two | After: complete |
  |---|---|---|
  | 0.5 s | 7.8 and 8.2 s | 19.9 and 20.3 s |
  | 4 s | 4.7 and 4.7 s | 16.6 and 19.4 s |
  | 9 s | Not run | 12.3 and 12.7 s |

  A new operation has no ranking until its first cut anyway, which with true epochs is 150 s on average. Calls do not wait.
- **Not chosen:** Holding the command until the ranking is out would keep both deadlines. But a drill's forms would go on saying that no help is sent, for up to 25 s. Fewer round trips would help most, but at 1.8 s even six miss the deadline.
