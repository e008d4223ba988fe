# One text held up every texted plea

**Found by.** Two model testers.

**How it showed.** On a full disk, "The power is out" was tried for ever, and "My baby is not breathing" waited behind it at Kannel's bearerbox. With 150,000 reports in the log, the same plea waited 26 s behind 100 texts of "I feel dizzy".

**Cause.** The cloudlet took one text at a time until it was saved, and so did its reading of Twilio's log. Each doubtful text, yes or no read up to 200,000 reports to find its sender's.

**Fix.** A text that cannot be saved is handed back, and the bearerbox brings it again after the others. Keeping it unacknowledged would not do: the bearerbox sends only 100 ahead. Only while the log takes no report at all does a text keep its place. Twilio's log is read on past such a text. Senders' texts are indexed in memory (`senders.go`), so each report is read once, and the cap of 200,000 is gone.

With Kannel 1.4.5's own bearerbox and a full disk, a plea behind 500 ordinary texts was on the board in 0.6 s, and all 500 were saved once there was room. The plea behind 100 doubtful texts was saved in 0.6 s. Each is one run.

**Tests.** `sms.TestNoTextThatCannotBeSavedHoldsUpTheBearerbox`, `TestNoTextThatCannotBeSavedHoldsUpTwiliosLog`, `TestNoTextSearchesTheLogAgain`.

**Cost.** While the disk is full, the waiting texts go round, at up to 1,000 a second. A cloudlet with SMS reads a day of its log at each start.
