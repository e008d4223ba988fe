# A secret with a plus refused every text

A model tester found it with `pleas/sms_refused_unnoticed`. Each text got 403, while `crest check` passed.

**Cause.** Kannel does not escape the literal parts of its `get-url`.

**Fix.** The secret is also accepted as it was typed.

**Test.** `TestKannelsSecretMayComeAsItWasTyped`.
