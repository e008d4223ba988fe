# The leader kept every earlier step in memory

- **Found by** a model tester of the hubs.
- **It showed** so: 1.9 GB after 2,400 epochs of 10 cloudlets.
- **Cause:** Learning returned a pointer into its draft. The draft held a closure over the step, the step held the state before, and so on back.
- **Fix:** It returns a copy.
- **Tests:** `rounds.TestNoStepKeepsAnEarlierOneAlive`.
- **Cost:** None.
