# A neighbour that grows takes closed reports that were carried

**Found by** [the design of closings](../closings-at-the-cloudlets.md).

**Steps.** Resolve a bridge of 45 reporters, 15 of them unpinned. Its namesake then grows from 3 to 103. Carry the reports to another cloudlet, and the namesake has 118.

**Cause.** The carrier's census lacks the copies, so they go by today's entries, in which the namesake is the larger.

**Failed attempt.** "Try matching reports without a census against closed entries alone" gave 103. But it also closed a live gas leak 250 m from a resolved one.
In 512 made-up cases, carrying raised some row in 19 and lowered one in 10. With the attempt, those were 2 and 60.
`rulings.TestAClosingTakesNoneOfItsNeighboursCarriedReports` shows that. Only the entries of the ruling's time tell the two apart, and a census is taken once, before the copies come.

**Test:** `rulings.TestCarriedClosedReportsCountForNoNeighbourThatGrows`, marked as open.

**Later.** A census now gains the reports that are carried in. See [census-of-carried-reports.md](../census-of-carried-reports.md).
