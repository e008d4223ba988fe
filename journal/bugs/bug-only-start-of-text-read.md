# A plea after 4,096 bytes made no call

**Found by.** A model reviewer, in the documents.

**How it showed.** A long report that ended in a plea was saved, and raised nothing.

**Cause.** The reader stopped at 4,096 bytes and 32 tags. In a long text, all-clears could also outweigh a sure call.

**Fix.** All of a valid report is read, and such a call stands.

**Test.** `feature.TestAllOfAReportIsRead`.

**Cost.** The slowest of 22 texts of 32 KiB took about 50 ms on a busy machine.

**Tried and failed.** Nothing.
