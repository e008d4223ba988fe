# Phones counted twice after their cloudlet lost its disk

**Found by** a model tester, with `lost_disk_doubles_carried_reporters`.

**Steps.** Use two cloudlets, epochs of 3 s and a window of 60.

1. Save ten phones' reports of a fire at p0, and import p0's export at p1.
2. Empty p0's folder, start it, and accept the loss.
3. Have the same phones report the fire at p0. Three epochs later, have them deny it there.

**How it showed.** Complete rankings had 20 reporters, and then 10. If the export goes back to p0, they have 10, and then none.

**Cause,** from reading the code. Under `HomeLacksThem`, the carrier and the first cloudlet both count the same devices, for as long as the copies are in the window.

**Fix.** The hub [passes the copies back](bug-second-carrier-drops-first.md) to their first cloudlet. Until they arrive they count nowhere, and rankings are partial.
The first cloudlet stays missing until its copies have stopped counting elsewhere, and revisions drop them too.
If they cannot be passed back, as to a full disk, they count at the carrier in a partial ranking, since a danger must not stay out.

**Not chosen.** To leave the first cloudlet out until its copies are back. On 20 kbit/s, 3,000 copies would hide its fresh reports for an estimated 25 minutes.

**Cost.** A cloudlet whose reports are carried counts an epoch or two later after `accept-loss`.

**Test.** `custody.TestOneCloudletsReportsCountInOnePlaceAfterItsDiskIsLost`, `TestOneCloudletsReportsCountInOnePlaceWhileCopiesMove` and `ledger.TestNoRevisionCountsCopiesBesideTheCloudletThatLostThem`.
