# After a restart, a quick link missed the grave calls that the cloudlet had noted

- **Found by** `alarm.TestAGraveCallDoesNotWaitForTheLogBeforeItToBeRead`, which failed once on a busy machine.
- **Cause:** Only `Watch` loaded the file that lists those calls. If the link's lookout began first, it saw an empty list, and read the whole log from its end. The call came, but late.
- **Fix:** A lookout that knows of nothing loads the file itself.
- **Test:** The same one has a fourth case, in which the link comes first. That always fails without the fix.
