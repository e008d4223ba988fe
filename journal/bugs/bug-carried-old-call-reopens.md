# A closed call of 62bce8a opens again when its cloudlet's export is imported

- **Found by** a model tester of the operator's tools.
- **It showed** so: Five calls were closed before the upgrade. Their cloudlet was then retired and its export imported at another, and all five were open.
- **Cause:** The hub knows a carried call by its origin, which that release did not send.
- **Fix, in part:** A call that [is read again](bug-upgrade-keeps-stale-all-clear.md) gets its origin. That covers a cloudlet's last six hours before the upgrade.
- **Still open** for older calls, and a cloudlet that has not linked since.
- **Tried and failed:** Having each old call take one imported copy with its reporter, words and contact. The marked test passed, but a real second plea in the same words, imported later, left the row closed and showed nowhere.
  The hub has no old report's ID, so it cannot tell the two apart, and a lost call is worse than a reopened one.
- **Not tried:** Saving an export's producer, seq and time with each imported report, from which its cloudlet could work out the old key. That changes the log's format and the API. It would also end [the reopening by earlier words](bug-carried-words-reopen.md).
- **Tests:** `alarm.TestAClosedCallOfFormat4StaysClosedWhenItIsCarried`, whose second case is marked as expected to fail.
- **Cost:** One entry in the index for each such message.
- **Outcome:** Fixed by what was not tried. A report [keeps its origin](../calls-as-sets.md) when it is carried, and an old one's origin gives its first receipt, by which the hub knows it at any age. The test is no longer marked.
