# A site that was upgraded while cut off forgot the hubs' events

- **Found by** a model tester, with `upgraded_cut_off_site_forgets_events`. Only that name was left, and this is a reading of it.
- **It showed** so: A cloudlet of 2a105fa was started with this release, without a link. Its staff's page gave known events provisional IDs, and ranked one that was marked false.
- **Cause:** The page had come to need a scheme that is marked as committed, and 2a105fa's `held.cache` marks none.
- **Fix:** In such a file the newest scheme counts as committed, as it did in 2a105fa.
- **Tests:** `cloudlet.TestASiteThatIsUpgradedWhileCutOffKeepsTheHubsEvents`, with a file of 2a105fa.
- **Cost:** None.
- **Earlier releases** wrote closings and names in other entries, so their caches were passed over. They are now rewritten as they are read. `cloudlet.TestASiteThatIsUpgradedWhileCutOffKeepsTheClosings` has their files.
