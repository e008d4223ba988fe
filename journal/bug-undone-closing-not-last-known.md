# An event whose closing was undone was not in `last_known`

**Found by** a model tester, with `undone_closing_not_last_known`.

**Steps.** Use two cloudlets, epochs of 3 s and a window of 60.

1. Save 50 reports of a fire at p1. Resolve it, and wait for a ranking.
2. Kill p1, wait for a ranking, and undo the ruling.

**How it showed.** The fire was in neither `events` nor `last_known`. If p1 is killed before the ruling, the undo brings the fire back to `last_known`.

**Cause,** from reading the code. `step.justSilenced` looks only at the events of the ranking before, which lacks the closed ones.

**Open.** It has no fix or Go test yet.

**Open, and not attempted.** `TestAnEventWhoseClosingIsUndoneWhileItsCloudletIsMissingIsLastKnown` is marked.
