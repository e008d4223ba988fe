# A corrected kind gave the event a new ID

- **Found by** a model tester of the events.
- **How it showed.** A sender corrected "trapped" to "injured". The event got a new ID with no announcement, and lost its commander's title.
- **Cause.** Learning dropped the corrected report, and nothing tied the correction to the event that it had counted for.
- **Fix.** An open event with no reports left takes the corrections of those that it had, if they are at its place, and is refitted to them.
- **Test.** `TestACorrectedKindKeepsItsEventsIDAndTitle` in test/events.
- **Cost.** One more match of the corrected reports, in an epoch with such an event.
- **What failed.** Nothing.
