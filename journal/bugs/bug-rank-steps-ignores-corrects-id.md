# `crest rank --steps` ignored `corrects_id`

**Found by.** A model tester of the core.

**How it showed.** Given the reports as their senders sent them, with the `seq` of each receipt, it counted every corrected or withdrawn report: 3 reporters where the cluster rightly had 1.

**Cause.** Only a file without seqs had its ids looked up. An export carries `corrects`, so it was right.

**Fix.** A numbered file's corrections that give no `corrects` are looked up by the same code.

**Test.** `central.TestFollowFindsWhatACorrectionNamesByID`.

**Cost.** One more pass over a log that has such corrections.
