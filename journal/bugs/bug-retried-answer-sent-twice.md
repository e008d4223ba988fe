# A retried answer was texted twice

A model tester found it, with the script `pleas/retried_answer_sent_twice`. A request got 503, was committed all the same, and its retry decided again.

**Cause.** Only rulings honoured `Idempotency-Key`.

**Fix.** A decision's key is a hash of that header and the request. A retry gets the outcome of the entry that first had the key.

**Test.** `calls.TestNoDecisionPassesOverAColleagueOrCountsTwice`.

**Cost.** One more key in the index for each decision.
