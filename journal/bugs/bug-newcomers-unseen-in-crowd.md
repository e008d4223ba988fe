# A few new people were missed in a crowd that repeated a closed event

**Found by.** A model tester of the rulings.

**How it showed.** 2,000 people went on reporting a resolved event for a window. Three new people then brought it back in 2 tries of 6.

**Cause.** The hub knew only a sample of 256 of the earlier people, so it saw one newcomer in eight.

**Fix.** Partly fixed. [The closings share room for 8,192 people](bug-closings-fill-the-state.md), so a few large ones are known whole. It is still a
sample where a link cannot name them all in a second. If the people that such a sample may have missed could rank the event, it is listed as `unresolved`, so it is no longer hidden in silence.

**Test.** `rulings.TestAFewNewPeopleInACrowdThatRepeatsItselfBringItsEventBack`. Its case on a budget of 12,000 bytes is marked as a known bug.

**Cost.** Up to 32 KB in the state and in each epoch's snapshot. On a board with room, a large crowd that only repeats itself is listed too.

**Tried and failed.** A whole set on every link: 2,000 hashes are 8 KB in each epoch in which the crowd repeats itself, which a budget of 12,000 bytes
cannot carry beside the ranking. Showing the event whenever a sample leaves doubt: the same people then lift every large closing, which is the worse
bug. Only a cloudlet that kept each closing's people beyond the window could be exact; that was not built.
It needs each closing's cuts after its window, in the protocol and in the steps that `crest verify` reads. Drawing first the people with no earlier vote in the
window does not fit the links either: the hub checks a sample by drawing it again from the votes that it holds, and lacks those earlier ones.

**Outcome.** Fixed. [Closings are counted at the cloudlets](../closings-at-the-cloudlets.md), and their sums tell repeaters from new people exactly. `rulings.TestOneNewPersonInACrowdThatRepeatsItselfBringsItsEventBack` replaces the marked test.
