# A few guesses gave an event its kind

**Found by** reading the IDs whose kind changes in four generated storms of eight hours.

**How it showed.** A swarm of bees was "Chemical spill at Ashby Pharmacy", on one guess in 116 reports. A crane went from "Building damage" to "Water needed" and back.

**Cause.** The mixture gives a group no kind if few pins have one. Later steps that rebuild a group take the commonest kind, however rare.

**Fix.** `dropStrayKinds`. A group of 16 has no kind if under a twelfth of its reports have a sure one, and under a third have the commonest.

**What it gains.** Against a form with an eighth in place of a third, `gulf` 88103 gained 0.75 events and 2.4 points of F1, and no world lost 0.1 points.

**Test.** `events.TestAFewGuessesGiveAnUnknownTroubleNoKind`.
