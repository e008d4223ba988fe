# A cut-off cloudlet showed an ID that the hubs gave to another event

- **Found by** the torture (seed 93101, with `--apart --districts`).
- **It showed** so: A provisional ranking called a fire E-85, which at the hubs was a medical event.
- **Cause,** from reading the code: A desk started from the newest scheme that its cloudlet had been asked under. A step also asks under schemes that it only tries, as in a recount. If the leader dies then, or the step starts again, those IDs go to other events.
- **Fix:** A question says whether its scheme is tentative. A cloudlet keeps the last one that was not, or that a ranking's note named, and a desk starts from that.
- **Tests:** `rounds.TestACloudletTellsTheCommittedSchemeFromThoseThatAStepOnlyTries`.
- **Cost:** A byte in each tentative question, and one more scheme on the cloudlet's disk. An event that a recount founded just before the cut gets a provisional ID.
