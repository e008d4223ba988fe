# After a restore, staff's decisions return only once their page is used or their cloudlet connects again

- **Found by** a model tester, with `decisions_wait_after_restore`.
- **Steps:** Back up. Assign a call on the staff's page, and let the page fall out of use. Restore, and send another call.
- **It showed** so: After 30 s the call had no owner. A restart of the cloudlet brought the owner back. 2a105fa sends no decision again.
- **Cause,** from the code: `Hall.ask` poses one question for a new link, which waits until the cloudlet has news. `Register.Restored` learns of a restore only from a later entry of calls.
- **Fix:** `Register.Restored` asks the ledger, which knows of a restore before the hub takes any link.
- **Test:** `calls.TestARestoreIsKnownBeforeTheNextCall`.
- **Cost:** None. If the hubs learn only from a cloudlet that they went back, links that are already up still hear of it late.
