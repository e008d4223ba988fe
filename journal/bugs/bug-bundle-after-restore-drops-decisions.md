# After a restore, bundles lack a site's earlier decisions

- **Found by** a model tester, with `bundle_after_restore_drops_decisions`.
- **Steps:** Back up. At a cut-off site, give a call to Boat 3. Load the site's bundle at the hub, and take the return bundle back. Restore the hub, and make two more trips.
- **It showed** so: Both later bundles had no decision. The site showed Boat 3, and the hub no owner. Without return bundles, the owner came back.
- **Cause,** from the code: `hub.takeVisit` leaves `Restored` out of the return bundle. `transfer.WriteBundle` also takes only the outbox's waiting items, and not those that must go again.
- **Fix:** A return bundle tells of the restore, and the next bundle has all that the site owes. The decisions [lapse](../decisions-as-a-set.md).
- **Test:** `outbox.TestAfterARestoreAllThatWasHomeGoesAgainAndSaysSo` covers the outbox. Only the script covers the bundles.
