# A contact of "no" reversed a plea in the feeds

**Found by.** A model tester of the clients.

**How it showed.** "Mi papá no respira" became "Mi papá [contact] respira". A part of a contact was also shown as a call's place.

**Cause.** Every contact was taken out of the text as a substring, and only a whole one out of the place.

**Fix.** An answer that gives no contact is left in. A place that is part of a contact is withheld.

**Test.** `api.TestAContactThatIsNoneTakesNoWordOutOfAText` and `TestAViewerGetsNoPartOfAContactAsAPlace`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
