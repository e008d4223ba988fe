# A crash or a full disk at the switch stopped a node for good

- **Found by** a model tester, with `crash_in_rehearsal_stops_node` and `full_disk_at_switch_stops_node`.
- **It showed** so: A 2a105fa node exited at every start, since its folder had a later format.
- **Cause:** The release's rehearsal converted the folder before any record named that release.
- **Fix:** A node records the release before the rehearsal. 2a105fa does not, so a rehearsal that finds no such record opens nothing, and leaves the conversion to the trial, which is always recorded.
- **Rejected: the rehearsal records itself.** 2a105fa then overwrites that record once, just before it writes its own.
- **Test:** the last three rows of `stage.TestWhichProgramANodeRuns`.
- **Cost:** From 2a105fa, a release that cannot open the folder fails on trial, and not in the rehearsal. The node goes back as before.
- **No way back after a conversion.** On trial a node confirms reports and decisions in the new format. Going back to a copy of the old folder would lose them, so the node tries the release again.
