# A decision is confirmed on one disk while the mirror is down

- **Found by** a model's reading of [the fix that mirrors decisions](bug-mirror-lacks-decisions.md).
- **It shows** so: A cut-off site confirms a decision that its mirror lacks, and the reply does not say so. The decision is lost if that disk is.
- **Cause:** The outbox answers alike whether or not the mirror has an item. A report's receipt has `mirrored` for this.
- **Test:** `outbox.TestADecisionThatTheMirrorLacksIsNotConfirmedLikeOneThatItHas`, marked as open. In its control, the mirror is up. It checks the outbox's answer, and not the HTTP reply.
- **Fix:** None was tried.
