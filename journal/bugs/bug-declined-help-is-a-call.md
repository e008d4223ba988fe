# Declining help made a call

- **Found by** a model tester of reading and grouping, at a0d66152.
- **It shows so:** "No need to send help, the fire is out" makes a call.
- **Cause:** Not traced.
- **Open.** No fix was tried, for lack of time.
- **Test:** `feature.TestDecliningHelpIsNoCall`.
