# A filter drops a closed forward

**Found by** a model that checked the changed tests. `TestAFilterChangesNothingOfWhatARulingClosed` had taken every forward out of its windows, and failed with them in.
**How it shows:** one forward, closed by a ruling and outside a query's kind or box, is missing from its event's `Closed`. A report in its sender's own words is not.
`Closed` is one of the numbers that new reporters must exceed after a `mark-false`, so a ranking on demand may ask too few. That was read in the code, and not seen on a cluster.
**Cause:** `tally.mergeForwards` passes over ballots outside the filter, so no copy stands for the forward, and each is taken for a repeat.
**Not the cause:** the generator's giving copies of one text different kinds. It fails with one kind for each text, and with a single report.
**Test:** `tally.TestAFilterKeepsAClosedForward`.
**Fix:** a closed copy takes part whatever the filter. **Cost:** none measured. Counts with no filter are as they were.
