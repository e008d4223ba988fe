# An older all-clear by SMS took a plea out of the ranking

**Found by** a model tester, with `older_sms_all_clear_unranks_plea`.

**Steps.** Through Kannel, deliver "Help, we are trapped at 5 Elm Street". Then deliver "We are safe now" from the same number, with a network time of ten minutes earlier.

**How it showed.** The row stayed in danger, but a complete ranking lacked the plea's event. In the order of their times, the texts leave the event ranked.

**Cause,** from reading the code. Only the calls go by a text's time. Votes go by the order of arrival.

**Fix.** A texted vote carries its network time, and a denial ends no report that was sent after it. An older plea that comes after a newer all-clear still stands.

**Test.** `tally.TestATextedDenialEndsNoReportThatWasSentAfterIt`.

**Cost.** About 16 bytes for each texted vote in a sample, and 8 bytes of memory for every vote.
