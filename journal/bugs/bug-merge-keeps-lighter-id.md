# A merge kept the lighter ID or title, and search missed old names

**Found by.** A model tester of the rankings. A second model tester found the title.

**How it showed.** Of two unranked events the older survived. The survivor took the title of a small part. A renamed event was not found by its name,
nor a merged ID at all.

**Cause.** Only ranked scores were compared. The last rename of any part won. Search went by the description under rulings.

**Fix.** The sample weighs unranked events. A title stays with the event that was named, and covers the whole only if it came after the merge, or [the whole has none](bug-merge-drops-title.md). Search
also goes by each part's own description, and follows IDs.

**Test.** `rulings.TestAMergeOfUnrankedEventsKeepsTheHeavierID`, `TestATitleStaysWithTheEventThatWasRenamed` and
`api.TestASearchFindsAnEventByWhatItWasBeforeRulings`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
