# Different forwards counted as one

**Found by.** Model testers of the connectors, the rankings and the store.

**How it showed.** Five pleas behind one opening line made one event.

**Cause.** A forward was known by 32 bits of its first 12 words, across events.

**Fix.** It is known by 64 bits of its whole text, within one event.

**Test.** `tally.TestOnlyItsSenderEndsAVote` and `TestCountFollowsTheContract`.

**Cost.** A forward that an app cut short counts apart. Each takes 4 bytes more.

**Tried and failed.** Nothing.
