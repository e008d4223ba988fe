# A recovery followed a wrong wall clock

- **Found by** a model tester, with `members/recover_follows_wrong_clock`.
- **It showed** so: The fleet stepped a day ahead for good, and the ranking was complete and empty.
- **Cause:** `hubs recover` bounded the lost epochs by the wall clock.
- **Fix:** It compares that with the hub's note of the fleet's clock, and refuses if they differ. Going by the note was rejected: the lost hubs may have accepted a true correction since.
- **Test:** `hubs.TestARecoveryRefusesAWrongClockAndOutlastsADamagedSnapshot`.
- **Cost:** None known.
- **Not covered:** The note holds only within one boot.
