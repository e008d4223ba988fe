# A closed report's correction at another cloudlet brought its event back

**Found by** a model tester, with `correction_elsewhere_lifts_closing`.

**Steps.** Use three cloudlets and a long window.

1. Save 30 reports of a fire at p0, and resolve it.
2. Correct one of them at p2, by `corrects_id`.

**How it showed.** The fire returned, as "reported again by new people". Thirty such corrections lift a mark-false. Corrections at p0 lift neither.

**Cause,** from reading the code. Only the cloudlet that has a closed report knows its sender as an earlier reporter.

**Fix.** For a closed event, each cloudlet counts its visitors, who correct a report that it lacks, and its earlier reporters who have corrected one elsewhere. The step takes the smaller sum off the new reporters.
A visitor is not new in the epoch of the correction, since the other cloudlet may not have heard of it yet. No sender's name crosses a link.

**Not chosen.** To count no visitor as new. Someone who reports a new fire at a cut-off cloudlet, and corrects that at the next, would then bring nothing back.

**What stays.** If the first cloudlet has not heard by the end of the next epoch, as when it is cut off, the visitor is new. The reachable logs are then the same whether the first report came before the closing or after it, so the danger stands. That is marked `cut-off-correction-lifts-closing`.

**Test.** `rulings.TestACorrectionElsewhereMakesNobodyNew`.

**Cost.** A few bytes for each such event. A new person who corrects their report elsewhere at once brings the event back an epoch later.
