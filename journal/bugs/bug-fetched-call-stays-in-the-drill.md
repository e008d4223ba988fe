# A plea that was fetched from a drill stayed there at its cloudlet

- **Found by** a model, which left a marked test for it.
- **It showed** when a late "this is not a drill" had fetched a plea. Its site's board lacked it, and after the drill's purge no answer arrived. A plea that had never left its cloudlet was not fetched at all.
- **Cause:** Only the hubs fetched, and only from their own record.
- **Fix:** The hubs order every cloudlet to take that sender's reports into the running operation, and to send those that they lack: see [the design](../what-a-switch-leaves-behind.md). A purge first waits for the denials that the hubs have. The lookups in ended drills are gone.
- **Cost:** Each late denial costs every link one order, and every cloudlet one reading of its log since the drill began.
- **Test:** `outage.TestACallerWhoIsFetchedFromADrillGetsHerAnswer`, `TestAPleaAndItsNoDrillThatWaitAtTwoCloudletsMeetAfterTheDrill`. `TestFromADrillToAStorm` now waits for the fetched call, which it used to forbid.
