# A cloudlet that missed two switches dropped "This is not a drill"

- **Found by** a model tester, with `two_switches_drop_not_a_drill`.
- **It showed** when Ana pleaded at p0 in a drill, and wrote those words at p1, which stayed cut off through two real operations' starts. She had no row at all.
- **Cause:** A switch kept the bare words only if the operation that it ended was a drill. The second ended a real one, where they passed for a remark.
- **Fix:** A switch asks whether the words were a call when they were written, as the reader of calls does.
- **Test:** `store.TestAnUnsentDenialOfADrillOutlastsEverySwitchThatItsCloudletMisses`.
