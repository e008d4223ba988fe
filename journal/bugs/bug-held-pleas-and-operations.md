# Held pleas did not arrive in a named operation, and ended with a drill

- **Found by** `crest-bench whole --operations --seed 7204`, one of 20 new seeds, which broke `real`. The first bug below came to light while tracing the second: the lost plea had not shown even in the drill.
- **Both need** a cloudlet with a new disk, whose mirror is down. It then holds reports, and keeps a link only for their calls.

| Bug | Cause | Fix |
|---|---|---|
| No held call reached the hubs, in any operation but a cluster's first. In the first, one took 0.5 s | The hubs take a link's calls once its cloudlet has answered the order to follow, if only by a refusal. The cloudlet waited for a cut, and a log that holds makes none | It refuses at once |
| A plea that was held during a drill was dropped with the drill, although its receipt did not say "exercise" | One number said how far the log had come when the form began to say so. The mirror brought that number back, and the held reports came after it | The store notes which reports it holds without knowing of a drill, and their seqs join that number as *relapses*. The hubs take a call that has no seq yet for real |

- **Test:** `test.TestAPleaThatANewDiskHoldsDuringADrillArrivesAndIsReal`. It failed at the first bug, and with only that fixed at the second.
- **Rejected: raise the one number.** Every actor's call at that cloudlet would have become real.
- **Cost:** An actor's call is taken for real if a disk that knows of the drill still holds it when the drill ends. The same goes for one that is held on a new disk in a cluster that was made with `--drill`, during a later drill.
- **Why no seed had shown the first:** The judge of operations has no deadline for a call, and the mirror always comes back.
