# Carried reports counted only when nearly faded

**Found by** a model tester, with `carried_leader_counts_only_faded`. A fire of 35 reporters never outranked two of 15, since its carrier's link returned late in the window.

**Cause.** A carrier saved copies again only if they had left the window.

**Fix.** It does so from half their value, as revisions do, unless they have counted at their first cloudlet.

**Test.** `carrier.TestCopiesThatHaveLostHalfTheirValueUncountedAreSavedAgain`.

**Cost.** Such copies take their room in the log twice.

**The first fix went too far.** A report without a `reporter` is its own reporter at each seq, so renewing it within the window counted it twice (`renewed_anonymous_copies_count_twice`).
Those are again renewed only once they have left the window, and so can still count only faded. That is marked `anonymous-copies-count-only-faded`, and its failed attempt is "Renew half-faded copies, and record three attempts on closings".
