# Possible pleas were dropped while a cloudlet ran on an older folder

- **Found by** [the outside recorder](../proof-by-an-outsider.md), in one of its last six runs: one possible plea had no row, after its cloudlet had run on an older folder for 20 s.
- **It showed** so, in a script: a cloudlet has 90 possible pleas, and the hubs lack the texts of 35. It is started on an older folder, somebody reads the list, and the true folder is put back. The list has 55, for good.
- **Cause:** The older folder says that it lacks those texts, and the hubs forget them. Their cursor keeps earlier marks, for a log that is rolled back, and one of those was the true folder's last. So that went on from there, and never offered them again.
- **Fix:** A batch with a lost text ends the cursor's other marks. The true folder then reads its log again, from where the two agree or from its start. The script now ends with all 90.
- **Test:** `call.TestALogThatLacksAPossiblePleaEndsTheOtherLogsMarks`.
- **Cost:** Such a cloudlet may send all its calls again, once. The list is too short until the true folder is back.
- **Not checked:** No simulated seed ran with the fix. The recorder's own case was not repeated, so that this was its cause is inferred.
