# A panic while the ledger took in a command ended every hub, at every start

- **Found by** a model's design review, by reading. It was what [an earlier fix](bug-one-entry-ends-every-hub.md) had left. No input is known that does it.
- **Cause:** A fact is written, and then absorbed into memory in place. A panic there ended the hub, and the next start absorbed the same fact. Packing the write, and the start of an operation, were bare too. The ranker also stopped its hub for a step that the ledger had refused for a panic.
- **Fix:** All that comes before the write is contained, and refuses the command. After a panic in `absorb`, the write is undone, an empty fact takes its number, and memory is read from the disk again. The ranker treats such a step as any failed one.
- **Test:** `ledger.TestACommandThatPanicsAfterItsWriteIsTakenBack`.
- **Cost:** Each write copies the values that it overwrites. Readers wait for the reading, once for each panic.
- **Not chosen:**

  | Option | Why not |
  |---|---|
  | Pass over the fact at each start | A step has overwritten the state and the heads by then, so later deltas would have the wrong base. A release without the bug would absorb it after all. |
  | Absorb into a second memory first | It doubles the ledger's memory, and the time of a start. |
  | Absorb before the write | Readers would see what is not durable, or wait for the disk. |

- **What is left:** A hub that loses power between the write and its undoing cannot start, and needs an empty folder. A lone hub that restarts before its next ranking announces a restore, since its witness has heard of the step.
