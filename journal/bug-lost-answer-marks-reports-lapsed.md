# Reports that no ranking had counted were exported as lapsed

**Found by** a model tester, with `lost_answer_marks_reports_lapsed`.

**Steps.** Use three cloudlets, epochs of 6 s, a window of 2 and k = 3.

1. Save 6,000 reports of four events, so that the hub asks for sums and not for every vote.
2. In the next epoch, save 2,000 reports of a fire at p0, and cut its link 0.3 s before the epoch ends.
3. A window later, import p0's export at p1, and retire p0.

**How it showed.** No ranking had the fire, because every line was marked `lapsed`. A second import with `--column lapsed=` saved nothing. If the link is cut before the hub's question comes, the fire counts.

**Cause,** from reading the code. `noteRanked` marks reports when the cloudlet sends its sums, although no hub may get them. The second import finds each origin saved already.

**Open.** It has no fix or Go test yet.
