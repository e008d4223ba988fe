# The hub kept a cloudlet's refusal for the life of the link

- **Found by** a model tester of the hubs.
- **It showed** so: After passing write errors, 50 saved reports counted in no ranking until the cloudlet was restarted.
- **Cause:** The gap kept the epoch's job queued, the job kept the refusal, and so nobody asked again. One refusal as `data-lost` held for every epoch.
- **Fix:** A refusal holds for 10 s. `data-lost` holds for the whole link only if the log has not passed that link's check.
- **Tests:** `rounds.TestARefusalDoesNotOutliveItsCause`.
- **Cost:** One question every 10 s for an epoch that is refused for good.
