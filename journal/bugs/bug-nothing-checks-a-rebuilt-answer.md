# Nothing checked an answer that was rebuilt from its draft

- **Found by** a model's design review, by reading. No input is known that does it.
- **Cause:** An answer names only what has changed since its draft. If the hub had held another draft, as from a stale briefing, it would have rebuilt wrong sums without an error.
- **Fix:** Such an answer has a digest of the whole reply. If that differs, the answer is malformed, the link ends, and the cloudlet is asked again.
- **Test:** `message.TestAnAnswerIsNeverRebuiltWronglyFromAnotherDraft`.
- **Cost:** 4 bytes for each message that follows a draft.
- **Not checked:** A push without a draft still writes its guards' ceilings against the last push's, which it names by that question's ID.
