# A correction was lost with its retired cloudlet

**Found by** reading the code after a run of the recorder.

**Cause.** Only the leader's memory had a cloudlet's unsettled claims, and a retired cloudlet posts none to the next leader.

**Fix.** The leader commits those claims to the ledger when the cloudlet is retired, and each later leader starts from them.

**Test.** `matchmaker.TestTheNextLeaderSeeksARetiredCloudletsCorrections`.

**What is left.** A correction that the leader did not hold at the retirement is only on the retired disk, like that cloudlet's other reports. It takes effect when the cloudlet is enrolled again, or its export is imported.

**Cost.** Up to 1,024 claims of 130 bytes in the ledger for a retirement.
