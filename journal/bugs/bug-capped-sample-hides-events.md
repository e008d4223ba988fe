# A capped sample hid 19 events

- **Found by** a model tester of the rankings.
- **It showed** so: On a 12,000-byte budget a complete ranking had 21 rows, lacked a top event, and left nothing `unresolved`.
- **Cause:** Rank's sample was whole, and the step took that for proof that Learn had seen it, although Learn's had been thinned.
- **Fix:** As for [events that were over](bug-all-clear-hides-new-events.md): a whole sample is weighed against the counted threshold, and learnt from if anything in it would rank.
- **Tests**, in `test/events`: `TestACappedSampleHidesNoEvent`, and the same property.
- **Cost:** A second count in such an epoch.
