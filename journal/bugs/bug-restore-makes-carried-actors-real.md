# After a restore, actors' reports that were carried by hand pass for real

This is open, as `restore-makes-carried-actors-real`.

**Found by.** The simulator with `--operations`, in 4 of 152 new seeds at 57703f77: 840001, 840004, 840102 and 840126. They break `clean`, and three of them `purged`. The 72 ordinary seeds from 830001 kept every promise.

**How it shows.** In all four records, the hubs were restored during a drill, and the flagged reports had been carried from p000 to another cloudlet. In the two whose logs were read, p000 had no link between the restore and the drill's end. The copies count as real in the next operation, and so outlast the drill's purge.

**Cause.** The restored hubs no longer know that p000 had heard of the drill. A cloudlet that has missed a drill takes real pleas under a form that says nothing of it, so the switch lists p000 as unwarned, and every copy from it as real. p000 itself knows better, and drops its own.

**Why it stays.** The hubs and the carrier get the same input whether or not p000 had heard, and a plea in doubt is real. A mark in each exported report could decide it. That changes the format of reports, for a case that needs a restore, a cut and a carrier within one drill, and loses nothing. It was not tried.
The witness could also keep that every cloudlet has heard of a drill, which was not tried either.
The judge was given no excuse, so about one new seed with operations in 40 fails.

**Test.** `ledger.TestARestoreInADrillForgetsNoCloudletThatHadHeardOfIt`.
