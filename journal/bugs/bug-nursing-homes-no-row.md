# Pinned rescues that shared a plain phrase had no row

- **Found by** a model tester of the events.
- **How it showed.** Seven people, over 1 km apart, pinned "Grandma is trapped in the nursing home". The ranking was empty, with the phrase unresolved.
- **Cause.** The phrase joined the pins into one wide group. That was refused as an event, but kept its pins.
- **Fix.** Where each report may be an event, such a group is divided into its scenes, which are judged alone.
- **Test.** `TestLonePinsThatShareAPlainPhraseHaveARowEach` in test/events.
- **Cost.** A rumour that is told of in this way takes a row for each pin while there is room.
- **What failed.** Nothing.
