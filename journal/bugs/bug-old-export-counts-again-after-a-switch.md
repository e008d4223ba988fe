# An export that was loaded after a switch made counted reports count again

- **Found by** a model tester, on real processes, with `carried_counts_again_after_switch`.
- **It showed** so: p0 exported 12 reports of a fire while it was cut off. It returned, and they were ranked and faded. An operation began, and the export was loaded at p1. The fire ranked again at its full score, in complete rankings, and p0 saved the 12 a second time.
- **Causes:** Such an export gives the hash of the cut that may have counted it, and the hubs looked for that only among the running operation's steps. And p0 looked for its own reports only in the running operation, so it seemed to have lost them.
- **Fix:** A cloudlet now owns up to the reports of ended operations. That is exact, but needs it in reach, and ends with a purge. So a switch also notes, for each cloudlet, the epochs whose reports have surely all counted: from its last loss or restore to its last ranking, if those left no gap. Copies from those epochs lapse, and any others count.
- **Not chosen:** Opening the ended operation's steps, which takes seconds and is gone after a purge. Keeping every cut's hash would grow with each epoch.
- **Tests:** `custody.TestCopiesOfWhatAnEndedOperationHasCountedLapse`, `carrier.TestACloudletOwnsUpToTheReportsOfAnEndedOperation`. The script is right, also with `--linked`.
- **Cost:** Two numbers a cloudlet at each switch. A cloudlet whose reports were carried reads its ended operations once after each start.
- **Wrong at first:** A carrier asked the hub only about copies whose window had ended. A second tester's bundle, in `bundle_counts_ended_reports_again`, came within the window, so it counted until its cloudlet was back. The carrier now asks at once about copies from before the switch (`carrier.TestTheHubIsAskedAboutCopiesFromBeforeASwitchThatHaveYetToLapse`).
- **Left:** Copies from a cloudlet that was owed a revision at the switch count again while it is away, since the hubs are not sure of them.

## `crest rank` counted reports that went on only for their calls

- **Found by** the first tester, with `rank_differs_after_switch`. Its rankings over the exports had an event that the hubs rightly lacked, and all later IDs were shifted.
- **Cause:** A cloudlet that is owed a revision at a switch keeps such reports inside the next operation's cuts. They cast no vote, and the export did not say so.
- **Fix:** Their lines have `counted_elsewhere`, which every reader of exports already heeds. So they do not count at a carrier either.
- **Test:** `carrier.TestAnExportSaysWhichReportsCountedInAnEndedOperation`. The script is right.

## Two wrong replies

The same tester found both.

- A scene's decision that was repeated after a switch gave `"covered": ["", "C-p0-1"]`, since a carried decision names no row. `calls.TestARepeatOfACarriedDecisionCoversOnlyItsRows`.
- With no leader, `crest bundle load` said "no Host in request URL", since the hub passed the bundle on to the leader "". `bundles.TestWithoutALeaderABundleIsRefusedInPlainWords`.
