# A hung disk went unnoticed after a replacement

**Found by** a model tester, with `hung_disk_unnoticed`. A plea got no answer, and the status hung.

**Cause.** Only commits were timed, and the status took the witness's lock.

**Fix.** The witness's other writes are timed too, and the status needs no lock.

**Tried.** Timing the writes alone gave the 503, but the status still hung.

**Test.** `TestAWitnessThatHangsCountsAsAHungDisk`.

**Cost.** One goroutine for each request at a mirrored cloudlet.
