# Denying a replaced trouble clears the corrected call

A model tester found it with `old_trouble_clears_corrected_call`, on unchanged programs.

**Steps.** Send "Fire at 24 Elm Street" with `danger`. Correct it to "Gas leak at 24 Elm Street", without `danger`. Then send "There is no fire". The gas leak's row is marked all clear. If the first version is already of a gas leak, the danger stands.

**Cause,** from reading the code. The cloudlet keeps only versions that say danger as a caller's pleas. `outlasts` in `model/scene/sort.go` goes back to the replaced version's key, which the all-clear names.

**Fix and test.** A correction that names another trouble is marked so, and no all-clear of the first trouble ends it. `alarm.TestGoodNewsEndsNothingUnreadOrTextedLater`.
