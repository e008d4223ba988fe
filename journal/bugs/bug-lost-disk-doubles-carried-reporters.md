# Phones counted twice after their cloudlet lost its disk

**Found by** a model tester, with `lost_disk_doubles_carried_reporters`.

**Steps.** Use two cloudlets, epochs of 3 s and a window of 60.

1. Save ten phones' reports of a fire at p0, and import p0's export at p1.
2. Empty p0's folder, start it, and accept the loss.
3. Have the same phones report the fire at p0. Three epochs later, have them deny it there.

**How it showed.** Complete rankings had 20 reporters, and then 10. If the export goes back to p0, they have 10, and then none.

**Cause,** from reading the code. Under `HomeLacksThem`, the carrier and the first cloudlet both count the same devices, for as long as the copies are in the window.

**Fix.** The hub [passes the copies back](bug-second-carrier-drops-first.md) to their first cloudlet. Until they arrive a phone can still count twice, but only in a partial ranking that has `in_transit`.
The first cloudlet stays missing until the rules say so, and revisions of earlier epochs drop the copies. Copies that it takes for retries stop counting, which also fixes `resend_after_lost_disk_doubles_copy`.

**Failed attempt.** "Call no ranking complete while carried reports are in transit" counted the copies nowhere until they arrived. A model tester's `event_in_transit_vanishes` then lost a fire of 500 reporters for 11 epochs, which is worse, so that part was undone.
No ranking [can be exact meanwhile](bug-second-carrier-drops-first.md), so that time stays marked.

**Not chosen.** To leave the first cloudlet out until its copies are back. On 20 kbit/s, 3,000 copies would hide its fresh reports for an estimated 25 minutes.

**Cost.** A cloudlet whose reports are carried counts an epoch or two later after `accept-loss`.

**Test.** `custody.TestOneCloudletsReportsCountInOnePlaceAfterItsDiskIsLost`, `TestOneCloudletsReportsCountInOnePlaceWhileCopiesMove` and `ledger.TestNoCompleteRevisionCountsCopiesBesideTheCloudletThatLostThem`.

**Second failed attempt.** A replica of the lost log counts the phone twice as well. See [carried-replica.md](../carried-replica.md).
