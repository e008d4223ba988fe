# A faded event without a pin had no district

**Found by** a model tester, with `events/faded_event_loses_its_district`. Its own district got 403, and no late event.

**Cause.** Such an event's home comes from its witnesses, which fading dropped.

**Fix.** They move to `LastHeard`, which only gives a home. An event that its position places keeps none.

Simply keeping them would have changed which faded events count as unheard while a cloudlet is missing. Events that faded under an earlier release, or are known only from a witness file after a restore, have no home until a report revives them.

**Test.** `TestAFadedEventWithoutAPinStaysInItsDistrict`.
