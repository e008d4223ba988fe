# A revision does without the moves of a cloudlet that is only slow

- **Found by** the torture, on seed 1, with a restore of the hubs, 5 s epochs and an overloaded machine. It broke `ids` six times: "lacks the moves of p004, which no fault kept away".
- **It showed** in four revisions, for three cloudlets, and in no first ranking. Three came within 23 s, while a regular ranking took 16 s. The fourth came four minutes later, as a ranking on demand gave up on four cloudlets. The scores were exact, and each revision named the cloudlets in `moved_without`.
- **Likely cause:** a revision asks a producer for its moves again if another ranking has counted it since. `attempt.Moves` does without them unless the cloudlet is `available`, and it is not while any answer of its is overdue, even one about another epoch. That suits the next ranking, but a revision could wait.
- **Not ruled out:** `keepsNoBook` has the same effect, and the hub does not log which it was.
- **Fix:** A job of the backlog waits for a linked producer's moves: up to 30 s, or 2.5 s if it revises the latest ranking. The step stays paused meanwhile, so the wait costs no computing, and the job cannot lapse.
- **Cost:** The hub cannot tell a slow cloudlet from one that has just been cut off, so such a cut delays that revision by the whole limit.
- **Test:** `rounds.TestARevisionAsksALinkedCloudletForItsMoves`.
