# After a restore, actors' reports that were carried by hand pass for real

**Found by.** The simulator with `--operations`, in 4 of 152 new seeds at 57703f77: 840001, 840004, 840102 and 840126. They break `clean`, and three of them `purged`. The 72 ordinary seeds from 830001 kept every promise.

**How it shows.** In all four records, the hubs were restored during a drill, and the flagged reports had been carried from p000 to another cloudlet. In the two whose logs were read, p000 had no link between the restore and the drill's end. The copies count as real in the next operation, and so outlast the drill's purge.

**Cause.** The restored hubs no longer know that p000 had heard of the drill. A cloudlet that has missed a drill takes real pleas under a form that says nothing of it, so the switch lists p000 as unwarned, and every copy from it as real. p000 itself knows better, and drops its own.

**Wrong at first.** It was listed among the cases that crest cannot tell apart. But the hubs had known, and the trace beside each witness outlasts a restore.

**Fix.** The trace keeps the last operation that each cloudlet had followed, and which of its reports came before its form said "exercise". The new incarnation takes that back. It serves only to tell actors from victims, so each cloudlet still gets its order anew.

| Option | Verdict |
|---|---|
| A mark in each exported report | It would decide every case, but changes the format of reports and bundles. |
| Putting it back as the cloudlet's progress | The hubs would then skip the order, and its fetches, for a cloudlet that a restore has left behind. |
| In the witness's reach | Every cloudlet would keep it for the whole fleet, in its memo. |
| **In the trace** | Chosen. It costs about 40 bytes a cloudlet before packing, and nothing in a cluster's first operation. |

**Checked.** At e18de01c, new seeds 95006, 95101, 95179, 95251 and 95260 broke `clean` or `purged`. With only this fix, each keeps every promise. A fix changes a seed's course, so that shows little by itself. But in 95006 and 95101, whose logs were read, p000 had followed the drill and was away from the restore to its end.

**Left.** There is no trace if all witnesses are lost too, or before the drill's first ranking. The copies then pass for real, which is the safe side.

**Test.** `ledger.TestARestoreInADrillForgetsNoCloudletThatHadHeardOfIt`.
