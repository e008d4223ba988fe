# A site refused a new hub's return bundle

- **Found by** a model tester, with `new_hubs_return_bundle_refused`.
- **It showed** so: A hub was added while a site was cut off. The site called its return bundle forged.
- **Cause:** Each hub signed with its own key.
- **Fix:** The eldest hub that answers signs. A site that knows any of those hubs knows that one.
- **Tests:** `hubs.TestANewHubsReturnBundleOpensWithTheKeysThatASiteHad`.
- **Cost:** One call between hubs. A site that knows no running hub still refuses the bundle.
