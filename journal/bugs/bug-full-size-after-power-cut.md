# A requested full-size photo gave 404 after power cuts

- **Found by** [real power cuts](../state-on-many-machines.md), whose record is lost. So this cause fits, and is not proved to be the one.
- **Audit:** The request is a ledger entry, and is on a majority's disks before its 202. The original is synced before its receipt. But a preview's file was never synced, on the ground that it can be fetched again.
- **Cause:** A cut of all hubs dropped a new preview everywhere. Every route of a photo first looked for the preview's bytes, so the request gave 404. And the preview was fetched again only after its full size, which takes hours on a small budget.
- **Fix:** The hub that fetches a photo syncs it before the ledger names it. A request no longer needs the preview's bytes, and a missing preview goes before its full size.
- **Test:** `gallery.TestARequestStandsWhileTheHubsLackThePreviewsBytes`, which gave that 404. No test here drops unsynced writes of the gallery.
- **Cost:** Two syncs for each photo, at the leader only.
