# Rankings are late where epochs are short and links are full

- **Found by** the torture, on seed 77501.
- **It showed** so: With 2 s epochs, first rankings came up to 7.7 s after the end, minutes after the last fault.
- **Cause:** Each wait in the hub's log was for a link with a budget of about 12,000 bytes, which rankings alone filled by half or more. A second count takes three or four exchanges of 0.6 to 2 s on it, so the next epoch has ended before its questions leave. That one then takes two exchanges in a row, which is about one epoch, so the delay is not made up until it reaches the 10 s at which epochs are skipped. The same budgets let the backlog start one job in three epochs: it took 8 minutes, and drained.
- **Fix:** Partly. When the hub is behind, it asks lagging cloudlets ahead too, so a late epoch no longer begins with an exchange for them alone. The torture on seed 77501 was started again and gave no verdict, since it was still draining its backlog after 19 minutes.
- **Tests:** `sim.TestFullLinksAndShortEpochsHoldNoRankingForFiveSeconds`, which passes. No test shows the slow backlog.
- **Cost:** None.
- **Tried**, on eight simulated seeds whose worst delays were 1.4 to 5.9 s: resting the backlog while a ranking is late gave 1.4 to 5.0 s, and no backlog at all 1.4 to 4.7 s. So the backlog is not the cause.
