# A plea in an answer about safety was left out

**Found by.** A model tester of the clients.

**How it showed.** "We have not been rescued" or "Yes but my son is having a seizure" under "Is everyone safe?", and "No - baby not breathing" under "Anyone hurt?", made no call, and were not saved.

**Cause.** Only the import's own short word lists judged such an answer, and any words before "been rescued" passed for an all-clear.

**Fix.** The import also asks the reader that cloudlets use, and saves what that takes for a call. "Rescued" is harmless only after a plain subject.

**Test.** `importer.TestAnAnswerThatWouldBeACallAsAMessageIsOne`.

**Cost.** The reader's false calls, such as a bare "We are upstairs" under "Are you safe?". It reads with the built-in rules, not the cluster's.

**Tried and failed.** Reading the remark alone made a call of "Yes, we are all inside", so it is read after the calm answer that it follows.
