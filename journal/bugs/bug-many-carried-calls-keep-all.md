# Over 400,000 carried calls undid a purge

- **Found by** a model, which left a marked test for it.
- **It showed** when the lists of all a cloudlet's operations together passed that.
- **Cause:** They are in one entry of at most 1 MB, so the next operation got the whole log instead.
- **Fix:** The ended operations' lists go first, since they cast no votes and no call is read from them. The hubs refuse a switch that would give one cloudlet over 300,000. Storing runs was rejected, since a mirror of an earlier release would misread them and purge carried calls.
- **Test:** `store.TestOneCarriedCallTooManyLeavesTheRestBehind`. No test has the refusal.
