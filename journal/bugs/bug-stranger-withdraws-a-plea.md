# A stranger could withdraw a plea

- **Found by** a model tester of calls and scenes.
- **It showed** in two ways, both at a cloudlet that lacks the plea and so cannot refuse. Another reporter's withdrawal erased a possible plea whose text was still at its busy cloudlet. And a withdrawal under the name `form-crowd` marked a call without a reporter as over.
- **Cause:** The hubs compare senders by sorting each device's messages apart. A stub is in no such thread, and was ended by any correction that named it. The two names that stand for no device shared one thread.
- **Fix:** A stub ends only for its own sender's correction. If the correction comes first, the index keeps its sender, and compares that when the stub comes. Messages without a device are sorted apart by their name.
- **Tests:** `calls.TestOnlyItsSenderEndsAPleaThatIsStillAtItsCloudlet` and `TestTheFormsCrowdTakesBackNoCallWithoutAReporter`.
- **Cost:** None. Whoever uses the same name, or likewise none, and has the origin of a plea can still withdraw it.
