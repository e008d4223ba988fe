# A long cut split a flood

**Found by.** The model tester `core4`.

**How it showed.** The cloudlet that heard the middle of a flood was cut off for over two windows. The flood was split, and merged again under the new
ID.

**Cause.** A missing witness's testimony halves every two windows, so that a lost cloudlet does not stop the others from teaching. Its ground then
looked dry.

**Fix.** It does not halve for an event that covers ground. The split can still come if the rest grows until the missing cloudlet's last share is
under a quarter.

**Test.** `rulings.TestALongCutSplitsNoFlood`, whose growing case is marked as a known bug.

**Cost.** Such an event only grows until that cloudlet returns or is retired, or a commander rules.

**Tried and failed.** Refusing only the split: the event's shape then shrank to one side, and the other was founded anew, unannounced.
