# A ranking on demand went by later rules than its ranking

- **Found by** the torture, with seed 94006.
- **It showed** so: Answers that named revision 1 gave an event 1 reporter, where that revision counted 5.
- **Cause:** Custody of carried reports had just gone back to their own cloudlet. That changes the rules even of a ranked epoch, and a request took the epoch's current rules.
- **Fix:** It takes those of the step that it names. The hub keeps a cloudlet's answers about an epoch under one frame, so a request waits while a revision runs by other rules, and then begins again.
- **Test:** `rounds.TestARequestCountsByTheRulesOfTheRevisionThatItNames`.
- **Cost:** That wait.
