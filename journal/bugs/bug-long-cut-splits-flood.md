# A long cut split a flood

**Found by.** A model tester of the core.

**How it showed.** The cloudlet that heard the middle of a flood was cut off for over two windows. The flood was split, and merged again under the new
ID.

**Cause.** A missing witness's testimony halves every two windows, so that a lost cloudlet does not stop the others from teaching. Its ground then
looked dry.

**Fix.** It does not halve for an event that covers ground. The split still came if the rest grew until the missing cloudlet's last share was
under a quarter (`cut-splits-growing-flood`). So the other witnesses of such an event are now scaled down, and the missing keep their share.

**Test.** `rulings.TestALongCutSplitsNoFlood`, in which the rest grows up to ninefold.

**Cost.** Such an event only grows until that cloudlet returns or is retired, or a commander rules.

**Tried and failed.** Refusing only the split: the event's shape then shrank to one side, and the other was founded anew, unannounced.
