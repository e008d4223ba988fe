# Versions of a report could end each other

**Found by** a model's review, with `strays.TestOneVersionCountsAlthoughLogsAreCarriedAbout` at `-rapid.seed=6600036`, once that test passed on endings as a hub does. It has not been shown with real processes.

**Steps.** One sender makes four corrections, and no link fails. Version d corrects c at p0. Versions a and b correct the first report at p1. Both logs are carried to p2, where c then corrects b.

**How it showed.** No version counted.

**Cause,** from the logs of that seed. The board has d yield to b, which is newer. An ending from p2 then withdraws b for c, which d has replaced.

**Fix.** Only a sender's withdrawal, or a search that was given up, ends a copy at once. After any other ending the copy [seeks its correction](bug-remembered-correction-ends-last-copy.md), and yields only to a version that stands.

**Cost.** The copy counts until that search is answered.

**Test.** `strays.TestOneVersionCountsIfALateOneJoinsTwoCarriedLogs`.
