# An alias that is dropped in a lull or a cut swaps an ID

**Found by.** The model tester `core10`. It is what the fix of bug-dropped-alias-swaps-id.md leaves.

**How it showed.** An alias had joined two fires. It was dropped while one had no reports, or its cloudlet was cut off. The other then kept the joint ID and position.

**Cause.** The IDs are given back only by the first `Learn` under the new words, and that needs reports of both.

**Fix.** Open.

**Test.** `events.TestAnAliasThatIsDroppedInALullLeavesTheOtherFireItsID`, marked.

**Cost.** None.

**Tried and failed.** Nothing yet. Keeping `Stale` until both parts have been seen is left to try.
