# A revision traded a cloned cloudlet for a late one

- **Found by** the torture, with seed 54007.
- **It showed** so: a revision added a late cloudlet, whose reports other rankings had all counted, and dropped one whose loss had just been accepted.
- **Cause,** from the recorded steps and the code: A producer whose counted log may have been a clone's is moved out of the job's counted ones. Once it was given up, a revision without it seemed to keep every producer.
- **Fix:** That is now a drop like any other, and needs reports that no ranking has counted.
- **Test:** `rounds.TestARevisionDropsADoubtedProducerOnlyForUncountedReports`. The seed was not run again.
- **Cost:** None.
