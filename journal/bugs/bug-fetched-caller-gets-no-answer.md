# An answer never reached a caller who was fetched from a drill

- **Found by** a model tester, with `recalled_caller_gets_no_answer` and `recalled_caller_gets_no_text`.
- **It showed** after [a late "this is not a drill"](bug-late-word-misses-a-drills-call.md) had brought her plea into the storm. A commander answered it. Her code gave "No report at this station has that code", and no text went.
- **Cause:** Only the hubs fetch the plea. Her cloudlet got the answer, and looked for its report in the running operation alone.
- **Fix:** It also looks in the ended drills: for a code, once a commander has acted on that report in the running operation, and for a text, if the answer was given after the drill. So an actor gets no played answer late.
- **Not built:** The hubs could have the cloudlet take the report into the running operation. That would mend the rest, but a share is fixed at the switch, and the mirror, the votes and the purge rest on that.
- **Left then, and [fixed since](bug-fetched-call-stays-in-the-drill.md):** Her site's staff do not see the call, the form shows the answer only by her code, and a purge of the drill ends both ways to her. The mark is `fetched-call-stays-in-the-drill`.
- **Tests:** `outage.TestACallerWhoIsFetchedFromADrillGetsHerAnswer` and `sms.TestATextThatStayedInADrillGetsOnlyTheAnswersFromAfterIt`.
