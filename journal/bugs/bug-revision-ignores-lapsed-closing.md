# After a return, revisions of earlier epochs ignored the closing

**Found by.** A model tester of the core.

**How it showed.** Twenty people repeated a hoax, and thirty new ones rightly brought it back. Revisions of the epochs before them then ranked it by
the twenty, and announced it as late.

**Cause.** The state dropped a closing's people at the return, and past epochs read them from the state.

**Fix.** It keeps them, within [the room that all closings share](bug-closings-fill-the-state.md).

**Test.** `rulings.TestAnEpochBeforeAReturnStillObeysItsClosing`.

**Cost.** Nothing measurable.

**Tried and failed.** Reading them from the epoch's snapshot: a revision writes a new one, from the state.
