# After a cut, an older withdrawal marked a row whose sender had written since

- **Found by** a model tester of the core.
- **It showed** so: Behind a cut link a caller wrote, and then took the call back. Later they wrote "The boat left without us" at another cloudlet. When the link returned, the row was marked all clear.
- **Cause:** The older word set the time of the sender's last word back, so the withdrawal seemed newer. So did one that a reboot had stamped too late.
- **Fix:** That time never goes back, and good news without a sure time neither moves it on nor marks a row that has words from two cloudlets.
- **Tests:** `alarm.TestALateWithdrawalMarksNoRowWhoseSenderHasWrittenSince`.
- **Cost:** Such a true withdrawal is shown, and marks nothing.
