# Receipts said the wrong thing

A model tester found it, with the script `record/later_word_never_left`. `pleas/receipt_never_says_seen` and `pleas/receipt_says_left_too_soon` have the same cause.

**Cause.** "Seen" was sent only if the message was at the hubs before its first decision, and any answer passed for proof that the call had left.

**Fix.** The hubs list a sighting once they have both the message and a decision. Only a sighting proves that a call has left.

**Test.** `calls.TestEachHolderHearsEveryDecisionAndThatItsCallWasSeen`. `replies.TestOnlyASightingFromTheHubsSaysThatACallHasLeft`.

**Cost.** Nothing measurable.
