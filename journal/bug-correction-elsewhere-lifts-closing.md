# A closed report's correction at another cloudlet brought its event back

**Found by** a model tester, with `correction_elsewhere_lifts_closing`.

**Steps.** Use three cloudlets and a long window.

1. Save 30 reports of a fire at p0, and resolve it.
2. Correct one of them at p2, by `corrects_id`.

**How it showed.** The fire returned, as "reported again by new people". Thirty such corrections lift a mark-false. Corrections at p0 lift neither.

**Cause,** from reading the code. Only the cloudlet that has a closed report knows its sender as an earlier reporter.

**Open.** It has no fix or Go test yet.
