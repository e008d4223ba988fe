# An export that was loaded after a switch made counted reports count again

- **Found by** a model tester, on real processes, with `carried_counts_again_after_switch`.
- **It showed** so: p0 exported 12 reports of a fire while it was cut off. It returned, and they were ranked and faded. An operation began, and the export was loaded at p1. The fire ranked again at its full score, in complete rankings, and p0 saved the 12 a second time.
- **Causes:** Such an export gives the hash of the cut that may have counted it, and the hubs looked for that only among the running operation's steps. And p0 looked for its own reports only in the running operation, so it seemed to have lost them.
- **Fix:** A cloudlet now owns up to the reports of ended operations. That is exact, but needs it in reach, and ends with a purge. So a switch also notes, for each cloudlet, the epochs whose reports have surely all counted: from its last loss or restore to its last ranking, if those left no gap. Copies from those epochs lapse, and any others count.
- **Not chosen:** Opening the ended operation's steps, which takes seconds and is gone after a purge. Keeping every cut's hash would grow with each epoch.
- **Tests:** `custody.TestCopiesOfWhatAnEndedOperationHasCountedLapse`, `carrier.TestACloudletOwnsUpToTheReportsOfAnEndedOperation`. The script is right, also with `--linked`.
- **Cost:** Two numbers a cloudlet at each switch. A cloudlet whose reports were carried reads its ended operations once after each start.
- **Left:** While their cloudlet is away, copies that would still be in their first window count in the next operation too, as do those of a cloudlet that had a gap at the switch.
