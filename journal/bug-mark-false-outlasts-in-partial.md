# A mark-false hides a real fire while any cloudlet is missing

**Found by** a model tester, with `mark_false_outlasts_in_partial`. [The earlier fix](bug-mark-false-outlasts-its-reports.md) covers only complete rankings. 2a105fa shows it too.

**Steps.** Run three cloudlets with 4 s epochs and a window of 6. Send 50 reports of a fire to the first, and mark it false four epochs later. Once a complete ranking has no closed report, stop the third cloudlet, and send 40 reports of a fire there by other people to the first. Four rankings lack it, with nothing `unresolved`. With no cloudlet stopped, all have it.

**Cause,** from reading the code. `earlierReporters` in `step/closing.go` uses the remembered count whenever a cloudlet is missing, and no complete ranking lowers that count.

**Open.** It has no test yet.
