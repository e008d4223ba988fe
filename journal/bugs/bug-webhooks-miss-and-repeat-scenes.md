# Webhooks missed grave scenes, and pushed closed ones

**Found by.** Model testers of the feeds, the ledger and the limits.

**How it showed.**

- A scene that parted from a pushed one, after a corrected address, was never pushed. In two random runs, 3 of 40 and 7 of 46 grave scenes were in no push.
- A scene that was reopened within a second of its closing was not pushed again. Nor was any that had once had a team.
- After a crash, 300 open and 100 closed scenes were pushed under new IDs. After `--carry`, 100 scenes with teams were pushed as nobody's.
- An event that came back after 19 epochs was not pushed, if the hub had restarted meanwhile.

**Cause.** A call's key was its ID alone, and a call that joined a known scene was marked as told without a push. So the webhook saw only what differed between two looks, a second or more apart. It also read the index of calls before that had caught up. The time since an event left was only in the leader's memory.

**Fix.** A call's key also stands for its last closing or change of owner, and for where a team would be sent. Only a push marks a key. Scenes are read only from an index that has the whole journal. The ledger notes when an event left. [webhooks-rebuilt.md](../webhooks-rebuilt.md) has the options.

**Tests.** `api.TestEachSceneThatWantsATeamHasBeenPushedSinceItCameBack`, `api.TestAReopenedSceneIsPushedAsNobodys`, `api.TestAnIndexThatIsBehindGivesAWebhookNoScenes`, `push.TestAnEventsTimeOutOfTheRankingOutlastsALeader`, `push.TestWhatTheReleaseBeforeHasToldIsNotPushedAgain`.

**Cost.** A scene is pushed again when it gains or corrects its address, and when only calls that no push has named are left in it. No scene is pushed while a hub derives its index again. An event that leaves the ranking or comes back costs a small commit.

**Left.** A push that has been tried is repeated until it is taken, even if its scene has been closed meanwhile. The receiver may have acted on it without answering.
