# A mirror that had just returned lacked a decision

- **Found by** a model tester, with `in_step_mirror_lacks_decision.py`.
- **It showed** so: As soon as receipts said `"mirrored": true` again, staff assigned a call, and the cloudlet's disk was lost. The plea came back, and the decision did not.
- **Cause:** Decisions have a connection of their own, with a longer pause between calls. A decision waited for the mirror only while that connection stood.
- **Fix:** A decision waits whenever either connection stands. While a mirror that is up lacks a decision, it is called every 200 ms, and a failure is logged.
- **Test:** `outbox.TestADecisionThatTheMirrorLacksIsNotConfirmedLikeOneThatItHas`, with a returning mirror.
- **Cost:** Each decision waits its full second for a mirror that takes only reports.
