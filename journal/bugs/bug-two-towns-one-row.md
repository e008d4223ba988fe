# One reporter name at two cloudlets joined two towns' calls

Found by a model tester of the calls.

- **How it showed:** Two calls from "12 Main Street" shared a row, and "Here" at a far cloudlet placed a call.
- **Cause:** An equal address counted at any cloudlet, and so did any cloudlet's site.
- **Fix:** An address needs the same cloudlet or two positions, and another cloudlet's site places no call. A contact from there still fills a device's only row.
- **Test:** `alarm.TestOneNameAtTwoCloudletsJoinsNoTwoTowns`, `TestHereAtAnotherCloudletDoesNotPlaceACall`.
- **Cost:** One who calls again at the next cloudlet, with only the address, gets a second row.
