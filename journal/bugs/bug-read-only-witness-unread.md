# A witness in a read-only folder was not read

**Found by.** A model tester of the store.

**How it showed.** A rolled-back cloudlet whose settings folder was read-only passed as complete with 10 of 30 reports.

**Cause.** The witness was opened only for writing.

**Fix.** It is then opened for reading. It shows a loss, but cannot rule one out, as it may have fallen behind.

**Test.** `store.TestAWitnessThatCannotBeWrittenIsRead`.

**Cost.** Nothing. That it cannot be written shows only in the log.

**Tried and failed.** Nothing.
