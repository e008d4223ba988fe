# An alias to a closed event's name removed the top event

**Found by** a model tester, with `events/alias_of_closed_event_drops_live_one`. 

**Cause.** By the new words, the sample gave the live event's reports to the closed one, so it faded. Cloudlets had spared those reports, which then had no event.

**Fix.** An event that may hold spared reports does not fade (`mayHoldSpared`).

**Test.** `test/rulings/words_test.go`.
