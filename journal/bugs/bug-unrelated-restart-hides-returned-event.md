# A cloudlet's restart delays the return of an event that it never heard of

- **Found by** a model tester, with `unrelated_restart_hides_returned_event`. It is right at 537fd44b.
- **Steps:** Five people report a fire at p0, and 20 others a gas leak. Resolve the fire. Stop p2, which has no report, for two epochs. Once it has started, the 20 correct their reports to the fire at p1.
- **It showed** so: With 2 s epochs, six complete rankings in a row had neither event. If p2 stays up, the fire is ranked.
- **Cause,** from reading the code: This is the cost of [the fix for delayed corrections](bug-delayed-correction-lifts-closing.md). After any outage the step doubts every visitor, even if they outnumber the earlier reporters.
- **Fix:** The step doubts no more visitors than the closing had reporters. Fewer visitors than that still wait, since they could all be earlier reporters.
- **Test:** `rulings.TestMoreVisitorsThanAClosingHadReportersBringItBackAfterAnOutage`, and its opposite, `rulings.TestAllEarlierReportersTogetherLiftNoClosingAfterAnOutage`.
