# After a stall, one lost packet held a cloudlet's answer back

- **Found by** a trace of a region at full size, in virtual time. A slow link had stalled until 16 s before the cut. Its cloudlet answered 0.6 s after the cut, and the first ranking waited for it in vain.
- **Cause:** A cloudlet affirms no cut while its hub is overdue, which meant any packet that was unacknowledged for 5 s. After a stall, the first timeout alone takes 6 s. So one lost acknowledgement of a call's frame was enough.
- **Fix:** The hub is overdue after 5 s only if a repeat has gone unanswered too, and otherwise after 10 s.
- **Test:** `link.TestOneLostPacketAfterAStallDoesNotMakeTheHubOverdue`.
- **Cost:** In the minutes after a stall, a cloudlet shows a dead hub up to 5 s later.
