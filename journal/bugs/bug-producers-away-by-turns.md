# Held-up reports never counted while some producer was always away

- **Found by** asking why a revision on 13 machines had taken 86 restarts, and what it would do if the failures never stopped.
- **It showed** so: Two cloudlets were down by turns, for three epochs each. A third one's reports from a long cut were in no ranking 30 epochs later. Among 1,000 cloudlets, some are always down.
- **Cause:** A past epoch's revision began only when all of its producers could be asked at once. It gave up on one after 24 epochs, but none was missing for that long.
- **Fix:** The reports' own wait is bounded too. After 24 epochs of it, their revisions go ahead without whoever is away, and name them. The wait begins anew when a revision has kept everybody.
- **Test:** `TestHeldUpReportsCountAlthoughEarlierProducersAreAwayByTurns`, which failed first.
- **Cost:** Such a revision lacks producers, as in `revision-lacks-dead-producer`, and comes two hours late. A new leader counts the wait from nothing.
- **Not built:** gathering the answers as each producer returns, as [the latest ranking does](../latecomers.md). That works only while the scheme stands still. A past epoch learns, and takes its new IDs and names from the newest catalog, so each Learn would void what had been gathered.
