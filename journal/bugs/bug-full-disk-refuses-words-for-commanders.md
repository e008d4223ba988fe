# A full disk refused words that commanders need

**Found by** a model tester, with `full_disk_refuses_words_for_commanders`. A Chinese plea and an earlier caller's address got 507.

**Cause.** Only pleas that were understood passed, and only those who had pleaded on the full disk were remembered.

**Fix.** A text that may be foreign passes. A sender's plea is looked for in the log's last 131,072 reports.

**Test.** Those of [the reserve](bug-reserve-spent-on-ordinary-reports.md).

**Cost.** A full disk's first refusal reads that much of the log.
