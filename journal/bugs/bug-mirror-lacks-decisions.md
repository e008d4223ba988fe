# A cut-off site's decisions were lost with its disk, despite a mirror

- **Found by** the torture, whose judge then excused it.
- **Cause:** A mirror held only the log.
- **Fix:** The mirror has an outbox of its own, on a connection of its own. A decision waits up to 1 s for it, and a cloudlet takes back what waits there whenever it connects.
- **Test:** `outbox.TestAConfirmedDecisionOutlastsEitherDisk`, `test.TestAMirrorKeepsWhatStaffDecideWhileCutOff`.
- **Cost:** A round trip on the site's network for each decision, and one a second when idle. A decision's reply does not say whether the mirror has it.
