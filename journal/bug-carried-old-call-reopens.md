# A closed call of 62bce8a opens again when its cloudlet's export is imported

- **Found by** the model tester `operator10`.
- **It showed** so: Five calls were closed before the upgrade. Their cloudlet was then retired and its export imported at another, and all five were open.
- **Cause:** The hub knows a carried call by its origin, which that release did not send.
- **Fix, in part:** A call that [is read again](bug-upgrade-keeps-stale-all-clear.md) gets its origin. That covers a cloudlet's last six hours before the upgrade.
- **Still open** for older calls, and a cloudlet that has not linked since.
- **Rejected:** Matching by reporter, words and place. The hub has no report's ID, so a real second plea in the same words would be dropped. Reading the whole log again would end it, for a week's calls on each link.
- **Tests:** `alarm.TestAClosedCallOfFormat4StaysClosedWhenItIsCarried`, whose second case is marked as expected to fail.
- **Cost:** One entry in the index for each such message.
