# A flood on the 180th meridian took two rows

- **Found by** a model's reading of the project's own limits.
- **It showed** so: Pins on its two sides were grouped apart. The docs gave that as a limit.
- **Cause:** The learner's cells and medians did not wrap.
- **Fix:** They do.
- **Tests**, in `test/events`: `TestAnEventOnThe180thMeridianIsOneRow`.
- **Cost:** None. The guards' windows still end at the meridian.
