# A reply to a closing was dropped

A model tester found it, with the script `reply_to_closing_dropped`. The caller had waited four hours, and wrote seconds after the closing.

**Cause.** The three hours ran from the last message alone.

**Fix.** They also run from the last decision.

**Test.** `calls.TestAReplyToALateClosingReopensItsRow`.

**Cost.** Nothing measurable.
