# A purge left calls in a damaged log, and reported success

**Found by.** A model tester of the hubs, on real processes.

**How it showed.** `crest hubs recover` had set a damaged Raft log aside. After a later purge, a caller's name, address and number were still in it.

**Cause.** A purge knew the folders that were set aside by the time in their names. This one has a random name. The folder of a killed restore stayed too.

**Fix.** A purge that the hub has yet to carry out deletes such logs. Each one deletes what a restore has left half done.

**Test.** `recovery.TestAPurgeDeletesADamagedLogAndAnUnfinishedRestore`, which failed before.
