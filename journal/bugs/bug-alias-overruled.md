# Evidence overruled an alias

**Found by.** A model tester of the rankings. A second model tester found that it did nothing at a distant cloudlet.

**How it showed.** Forty unpinned reports by the alias split the event, and took its ID.

**Cause.** Groups were formed without the ruled aliases, and the heavier group inherited the ID.

**Fix.** `gatherAliased` moves the reports that use an alias into the event's own group, before heirs are found.

**Test.** `rulings.TestEvidenceDoesNotOverruleAnAlias` and `TestAnAliasHoldsAtADistantCloudlet`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
