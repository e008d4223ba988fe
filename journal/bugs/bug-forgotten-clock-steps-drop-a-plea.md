# Steps of the clock that the hubs had forgotten dropped a real plea

**Found by.** A model tester of the hubs, on real processes.

**How it showed.** A cloudlet was away in a drill. The admin put a slow clock right in two steps, and started the storm. A plea and five reports that the cloudlet saved after that were taken for the drill's, and purged. One step was enough if a switch from drill to drill lay between it and the storm.

**Cause.** A switch leaves in doubt as much time as a cloudlet's clock may be behind. That counted only the last correction, and only since the cloudlet was first missing, which each operation's rankings begin anew.

The tester later showed a third way: a restore from before the step.

**Fix, at the hubs.** The ledger remembers every correction, which its log already held, and sums those that a cloudlet may have missed. In a run of drills, a cloudlet that has not followed into the ending one also keeps the doubt with which that began.

**Fix, at the cloudlet.** When it hears that the hubs' clock is ahead of its own, it notes by how much, and doubts that much of a drill's end. This needs nothing that a restore can lose.
Both are needed. Only the hubs' figure covers copies that come by other ways, and a cloudlet that has rebooted meanwhile.

**Wrong guess.** At first every cloudlet that had not followed kept the earlier doubt. A second tester showed that one spare cloudlet then kept a step of the clock alive for ever, so that every later drill's export came into the storm as real.

**Tests.** `operations.TestAnAwayCloudletIsInDoubtByAllTheStepsThatItHasMissed`, `clock.TestATimelineKnowsHowFarBehindItWas` and `store.TestAReportAfterADrillsEndIsRealThoughItsClockWasBehind`. The first and the last failed without their fixes.

**Cost.** More of an away cloudlet's last reports in a drill pass for real.

## A step, a restore and a reboot

**Found by** reading, and marked as `reboot-hides-a-forgotten-step`. The restore loses the hubs' figure, and a reboot the cloudlet's.

**Fix.** The trace beside each witness keeps the forward steps, and the new incarnation takes them back. They are only summed, and never made again.

**Wrong at first.** A step counted only for a cloudlet that was last heard before it. But a restore also loses since when a cloudlet has been away. So a lost step now counts for each that has not been heard since the restore.

**Tests.** `ledger.TestARestoreForgetsNoStepOfTheClock`, `TestALostStepCountsForACloudletThatIsNotHeardAfterTheRestore`. No run on real processes had the reboot.

**Left.** There is no trace if every witness is lost too. The cloudlet cannot tell a step from the time for which it was off, so the mark stays for that case.
