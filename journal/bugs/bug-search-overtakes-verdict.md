# Withdrawn reports kept counting after two short cuts

**Found by** a model tester, with `search_overtakes_verdict`.

**Steps.** Use two cloudlets behind a relay, epochs of 3 s and `--window all`.

1. Save 40 people's reports of one fire at p0, each with the `id` `v0`.
2. Cut p0 off. Correct each report at p1, as `v1`, and wait 4 s.
3. Cut p1 off, and heal p0. Wait until p0's export has 40 lines with `replaced_by`.
4. Withdraw each `v1` at p0. After 2 s, heal p1.

**How it showed.** Complete rankings kept 25 reporters. With corrections in place of the withdrawals, they still had 65 or 67 for 40 people after 60 epochs. If p1 is not cut off, the count is right. Random histories of corrections showed it first.

**Cause,** from reading the code. `roaming.Board.Next` sends 24 searches at once, but only 8 verdicts. So a search overtakes the older verdict that settles the same claim. The cloudlet finds the claim open and posts nothing, then deletes it, and is never told of the search again. A trial build that held searches back while verdicts waited gave the right count.

**Fix.** A cloudlet is told of no search while older verdicts wait for it.

**Test.** `TestNoSearchOvertakesAVerdict`.
