# A person was taken for a place

- **Found by** the reader's own measurements.
- **It showed** so: "Maria Lopez is trapped" was "People trapped at Maria Lopez". While testing the fix, "my aunt Lupe was rescued" ended "my aunt Rosa is trapped".
- **Cause:** Any unknown word with a capital could name a place, and good news of people went only by their noun.
- **Fix, in part:** A name is a person's if it is introduced ("my name is", "Mrs", "my aunt"), or is the subject of a trouble that only people have.
  Good news of a named person ends only a report with that name.
- **Tests:** `feature.TestAPersonIsNoPlace` and `TestNewsOfOnePersonEndsNoOthersTrouble`. `TestAMissingPersonIsNoPlace` is marked as a known bug.
- **Cost:** Reports of one victim that have no pin and no other name are no longer one event. They are still calls.
- **Still open:** A missing person's name is kept on purpose. Such reports have nothing else in common, so without it they would form no event.
  "Maria Lopez needs water" has the grammar of "Cedar Heights needs water", and only a list of the world's names could tell them apart.
- **Tried and failed:** Taking the subject of "is missing" for a person, as that of "is trapped" is. The marked test then passes, but twelve people who each write
  "Maria Lopez is missing" without a pin are in no row, where they were one of twelve. A missed event is worse than a title that says "at Maria Lopez".
- **Outcome:** The harm was that a viewer read the name, so the rule was turned round where it is shown. A viewer gets a name only if it is listed, is an address, or has a sort of
  place that is no last name. Otherwise the title says where by the gazetteer. Commanders still read "at Maria Lopez". `api.TestAViewerReadsNoPersonsNameInAnEvent` replaces the marked test.
  The cost is that viewers also lose the names of unlisted towns.
