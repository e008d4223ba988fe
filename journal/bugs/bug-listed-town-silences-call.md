# Listing a town silenced a call

**Found by.** A model tester of a commander's shift.

**How it showed.** "Trapped at 12 Elm St, Belle Rive, please help" was no call once the town was in the gazetteer.

**Cause.** Every word adds a little doubt, and a listed name more than an unknown word.

**Fix.** A text that is no call is read again without its towns and the clauses that are only a name. Either reading makes a call.

**Test.** `feature.TestNamingOrListingATownSilencesNoCall`.

**Cost.** The model runs twice for such texts. The corpus gained no false call.

**Tried and failed.** Nothing.
