# A withdrawal was refused in a restore, or overtook its report

**Found by.** Model testers of the store and clients' records.

**How it showed.** A sender's own withdrawal by seq got 403. One that came before its report got 201, and the report counted.

**Cause.** A log that was not restored yet was taken to prove absence. A correction was linked only when it arrived.

**Fix.** It gets 503 during a restore. While reports are held it is held too, and is checked when it enters the log. A correction that finds no target is indexed under the id that it awaits, and that report is saved as `Replaced`. It has no vote, but still opens a call. `crest rank` does likewise.

**Test.** `intake.TestAWithdrawalBySeqIsNotRefusedByALogThatMayBeShort`; `store.TestTheSameReportsCountInWhateverOrderTheyArrive`.

**Cost.** One more look in the index for each report.

**Tried and failed.** Refusing an early withdrawal would lose one whose report is at another cloudlet. Repeating it after the report would add seqs that nobody was given.
