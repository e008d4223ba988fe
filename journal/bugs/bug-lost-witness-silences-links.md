# A lost witness silenced the links for an epoch

**Found by.** Admitted with [the fix for restores](bug-restore-silences-links.md).

**How it showed.** A lone hub without its witness, or several that were restored without one of theirs, heard no call for an epoch and a tenth. 62bce8a heard them at once, and could exceed the budget.

**Cause.** The lost record may have said that the budget was spent a moment ago.

**Fix.** A hub leaves an eighth of each budget unused, the standby. After a loss it earns that evenly over one window. Any window then holds at most seven eighths from the hub that ran at its start, and one eighth from all that followed it.
On real processes, with 64 kbps links and epochs of five minutes, a lone hub showed the first call 4 s after its start.

**Test.** `link.TestHubsThatHaveLostEveryRecordOfTheBudgetsSpeakWithinSeconds`, `budget.TestNoWindowExceedsTheLimitThroughLossesOfEveryRecord`.

**Cost.** Hubs send at most seven eighths of a budget of 64,000 or more. For one window after a loss they send an eighth, so a large catalog or new rules come late, and photos wait.
The alert on a spent budget, and `crest status`, wanted 95% and 90% of the whole, which a hub then never sent; a model tester of the operator's tools saw that, and both now allow for the standby.
62bce8a kept no standby, so the bound holds from one window after an upgrade.

**Budgets under 64,000** have no standby, since an eighth would be earned too late to help. This entry once said that no fix could help them: the hub may have sent a whole budget, and the link dropped it all.
That was a wrong guess. With [claims](bug-stand-in-overspends-after-cut.md) a hub cannot do so unless the cloudlet knows. A hello now says, in one signed byte, that no claim counts. The hub then assumes only what may be sent unasked, and has over half of the budget at once.
It stays silent only where it has really claimed the budget within the last epoch and a fifth. `link.TestHubsThatHaveLostEveryRecordSpeakOnBudgetsWithNoStandby` replaces the marked test, which had no cloudlet in it. Its waits were first 10 s and 5 s, and it failed in three runs of eight: hellos come 16 s apart on such a budget. They are now 30 s.

**Tried and failed.** Giving the whole standby at once, on paper: two losses in a window would spend it twice. Earning it byte by byte: on real processes it all went on telling the cloudlet that the budget had come back, and gone again.
