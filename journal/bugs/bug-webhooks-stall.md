# One bad push or a flood held up a whole webhook

**Found by.** Model testers of the feeds, the limits and outside systems.

**How it showed.**

- One push that got a 502 stopped all others for three days. Refused events delayed a dying caller's push by over 95 s.
- A muted device's 1,200 pleas went ahead of "My father is not breathing".
- Among 30,000 scenes, a dark district was never pushed. Among 60,000, one webhook made pages of scenes take 3 to 5 s.
- `Retry-After` and 410 were ignored. A hub that had once run 2 hours fast stamped each push so, and receivers refused them all.
- None of that showed in the status.

**Cause.** One loop sent everything, oldest first, and slept as a whole after any failure. A look added 100 pushes of all types together. It asked for each scene's neighbours, under the lock that commanders need.

**Fix.** Each push has its urgency and its own time of retry. Each type has its own 100 a look, and its own lanes for first attempts and for retries. Floods are left out. Neighbours are found only for what is pushed. The stamp is the machine's time. A failing webhook is the trouble `webhook-failing`.

**Tests.** `webhook.TestNoPushHoldsUpAnother`, `webhook.TestTheGravestGoesFirstOnceAReceiverIsBack`, `webhook.TestAReceiverMayAskForAPauseOrForNoMore`, `webhook.TestAPushIsStampedByTheMachinesClock`, `push.TestNoBacklogKeepsAPushOutOfTheQueue`, `api.TestAFloodIsNotPushedAndTheGravestGoesFirst`, `api.TestAFailingWebhookIsATrouble`.

**Cost.** A receiver may get several pushes at once, and one that is down gets up to ten retries a second of each type. A real plea from a device that floods is on the board, but in no push.
