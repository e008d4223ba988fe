# A cloudlet whose link had become slower ignored the hub's clock

**Found by.** A model tester of the core.

**How it showed.** After its round trip rose from 40 to 600 ms, it missed every ranking that followed `crest accept-clock`.

**Cause.** It dropped every reading that was slower than its best, for 44 minutes.

**Fix.** A slow reading counts if it differs from the best by more than both their errors.

**Test.** `link.TestASlowReadingOfTheClockCountsIfItRefutesTheBest`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
