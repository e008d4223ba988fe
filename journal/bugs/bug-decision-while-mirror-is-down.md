# A decision was confirmed on one disk while the mirror was down

- **Found by** a model's reading of [the fix that mirrors decisions](bug-mirror-lacks-decisions.md).
- **It showed** so: A cut-off site confirmed a decision that its mirror lacked, in the same words as one that it had.
- **Cause:** The outbox knew only that an exchange had ended, and not what the mirror held.
- **Fix:** The outbox keeps the keys that the mirror has confirmed. A decision's reply has `mirrored`, as a report's receipt does. The board says if that is false, and the mirror is not `in-step` while it lacks a decision.
- **Rejected:** Refusing the decision. Staff must be able to send a boat while a spare machine is down.
- **Tests:** `outbox.TestADecisionThatTheMirrorLacksIsNotConfirmedLikeOneThatItHas`, and `test.TestADecisionSaysWhetherTheMirrorHasIt` on real programs.
