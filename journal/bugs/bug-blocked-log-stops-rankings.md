# A log that was not read, or a hung disk, held the ranking

- **Found by** a model tester of the core.
- **It showed** so: A leader whose log pipe was full kept the lead and published nothing. One whose disk hung was replaced after 11 s.
- **Cause:** The ranker logs on its own goroutine. The limit on a write was the ranking's whole deadline.
- **Fix:** A line of the log waits for 1 s, and later ones are dropped until it is taken. The limit on a write is 7 s.
- **Tests:** `cli.TestALogThatIsNotReadHoldsUpNoWork`; `consensus.TestALeaderWhoseDiskHangsIsReplaced`, which does not time it.
- **Cost:** Lines are lost while nobody reads them.
