# An audit called a right ranking wrong

- **Found by** a model tester of switches and purges, at a068aee3.
- **It shows so:** Another operation began while `crest audit` waited for a cloudlet. It counted 5 reporters against 10, and said that the ranking differs from its raw reports. It showed in 2 of 2 runs, at e18de01c too, and not without the switch.
- **Cause:** By reading, a cloudlet that has followed the switch leaves the ended operation's reports out of what it serves. `Audit` compares without asking whether the operation has changed.
- **Open.** No fix was tried, for lack of time.
- **Test:** `verify.TestAnAuditAcrossASwitchCallsNoRightRankingWrong`, with a real log behind a mock hub.
