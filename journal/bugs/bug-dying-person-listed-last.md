# A dying person was listed last, and staff were falsely reassured

A model tester found both in a browser.

**The flood.** A volunteer reported 14 households, so "Man not breathing" was listed among the floods. A sender's first eight rows about someone who may be dying are now never a flood's. A flooding device can use those eight too. `calls.TestABusySendersDyingPersonIsNotListedLast` shows it.

**The staff's page.** It said that a commander had acted, although the caller had since written "nobody came". Only the row's first message was looked up, and its newest are now too. `outage.TestStaffWhoComeDuringACutLearnWhichCallsCommandersHaveSeen` shows it.
