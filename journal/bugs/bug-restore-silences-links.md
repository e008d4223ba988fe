# A restore silenced the links for an epoch, and refilled the hubs' daily caps

**Found by.** A model tester of the hubs. The refill was admitted.

**How it showed.** After three hubs were restored, the first call came 341 s later, however long they had been down. At 62bce8a it took 4 s.
The hubs could also send a whole daily cap again.

**Cause.** Several hubs kept the budgets only in their log, which a restore empties. The fix for [a lost record](bug-lost-budget-record.md) then counted the epoch
as spent, and the day as untouched.

**Fix.** A leader writes the whole book beside its witness too, before it grants a lease. A leader that finds the log empty asks every hub for that spare copy, and charges
each link, for each moment to come, with the most that one of them holds. So a restore costs no silence, even at once. A spare that is new, damaged or from an image says so for one
window. For hubs that have lost everything, a cloudlet under a daily cap counts what it receives, and tells that on each new link.

**Test.** `budget.TestRestoredHubsGoOnAtOnceWithWhatIsLeftOfTheBudgets`, `TestNoWindowExceedsTheLimitThroughRestores`, and `link.TestHubsThatHaveLostTheirLogDoNotRefillADailyCap`.

**Cost.** One sync before a new leader speaks, and one beside each commit of a lease. Under a daily cap, about 100 bytes each way for each new link.
A hub that has booted since it led cannot tell how old its spare is, so after a restore an earlier day's bytes can count again.

**What stays.** With a witness lost, [only a standby](bug-lost-witness-silences-links.md) lets the hubs speak within a window. Take two histories. In one, the lost hub stopped an hour ago. In the other,
it sent a whole budget a moment ago, and the link dropped every packet. The disks that are left and the cloudlet are the same in both, and one byte more breaks the budget in the second.
For the same reason, hubs that have lost every spare can only guess at the bytes of a daily cap that never arrived, and add an eighth.

**Tried and failed.** Counting the silence from when the hubs stopped, on paper: it leaves a quick restore silent, and does nothing for the day.
