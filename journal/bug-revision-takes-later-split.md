# A revision lost its leader to a later split

**Found by** a model tester, with `revision_takes_later_split`.

**Steps.** Use two cloudlets behind a relay, epochs of 3 s, a window of 4 and `--k 3`.

1. Cut p1 off. In one epoch, save 60 reports of one fire there, pinned in two groups 100 m apart. Save three other events of 57 at p0.
2. Five epochs later, save 40 reports of the same two groups at p0. Split the event by position.
3. Heal p1, and read the first epoch's complete revision.

**How it showed.** The fire was in no row, and neither `late` nor `unresolved`. With lighter rivals it showed 55 of its 60 reporters. Without the split it leads with 60. A recorded run under faults showed it first, with both halves as rows six epochs before the ruling.

**Cause,** from reading the code. `catalog.Rewind` offers later entries to a past epoch as faded events, with the shapes that later splits gave them.

**Open.** It has no fix or Go test yet.
