# An accepted loss hid a later, smaller one

**Found by.** A model tester of the store.

**How it showed.** After a loss of 5 was accepted, 3 held reports were lost with a new disk, and the ranking was complete.

**Cause.** A restore compared the new disk's count of lost reports, which began at 0, with the mirror's count for the log's whole life.

**Fix.** The state counts new losses apart, and a restore adds them to the mirror's.

**Test.** `store.TestAnEarlierLossHidesNoLaterOne`.

**Cost.** One field in the state.

**Tried and failed.** Keeping the count in the witness was rejected, as a new machine's witness starts at 0 too.
