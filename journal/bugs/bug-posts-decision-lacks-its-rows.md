# A post's decision on several rows showed in only one

- **Found by** the torture, with seed 92021. [An earlier fix](bug-decision-without-its-call.md) covered one row.
- **Cause:** A decision brought only the call that it was made on. The others went with their cloudlet's disk.
- **Fix:** A post also sends the call that heads each further row, if that is another cloudlet's and no flood's.
- **Test:** `hub.TestAPostsDecisionOnSeveralRowsOutlastsTheirCloudletsDisk`.
- **Cost:** One call for each such row, within the decisions' sixth of the link.
