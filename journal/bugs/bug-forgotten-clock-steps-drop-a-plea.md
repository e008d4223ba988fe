# Steps of the clock that the hubs had forgotten dropped a real plea

**Found by.** A model tester of the hubs, on real processes.

**How it showed.** A cloudlet was away in a drill. The admin put a slow clock right in two steps, and started the storm. A plea and five reports that the cloudlet saved after that were taken for the drill's, and purged. One step was enough if a switch from drill to drill lay between it and the storm.

**Cause.** A switch leaves in doubt as much time as a cloudlet's clock may be behind. That counted only the last correction, and only since the cloudlet was first missing, which each operation's rankings begin anew.

**Fix.** The ledger remembers every correction, which its log already held, and sums those that a cloudlet may have missed. A cloudlet that has not followed into the ending operation also keeps the doubt with which that began.

**Not chosen.** The cloudlet sees the step itself when it returns, and could doubt its own reports. But copies of them come by other ways, and only the hubs' figure covers those.

**Test.** `operations.TestAnAwayCloudletIsInDoubtByAllTheStepsThatItHasMissed`, which failed on its first seed before.

**Cost.** More of an away cloudlet's last reports in a drill pass for real.

**Left, by reading.** A restore from before a step forgets it.
