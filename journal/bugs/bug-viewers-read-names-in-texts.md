# Viewers read people's names in texts, and could not read "Boat 3"

**Found by.** The manual admitted the first. A model tester found the second on the board.

**Cause.** A name was hidden only after words such as "my name is", and a sample was cleaned only of its own report's contact. An owner went through the rule for house numbers.

**Fix.** Calls, samples and responders' reports lose each run of capitalized words that has an uncommon word, is no listed place and names no sort of place. A sample is cleaned of the contacts of all its event's samples. An owner keeps a short number after one or two words.

**Tests.** `redact.TestATextLosesFullNamesAndKeepsPlacesAndPleas`, `api.TestAViewerReadsNoFullNameInACall`, `redact.TestAnOwnerKeepsItsCallSign`.

**Cost.** A viewer also loses an unlisted town of two words.

**Later.** A model tester's `viewer_reads_names_in_capitals` found "DENISE ARCENEAUX", "Arceneaux, Denise" and "Denise M. Arceneaux" in an imported column. Those forms are now hidden anywhere, and so is any imported cell of up to four words that may be just a name (`redact.TestATextLosesNamesAsOfficesWriteThem`). A viewer also loses an unlisted town in such a cell.

**Failed attempt.** "Try hiding every uncommon word from viewers" hid all three. It also made "we are at [name] School" and "fire at Puente [name]", so viewers lost where a call is, and it was reverted.
Spelling cannot settle this: "Ines Lane" is a person in one text and a street in another, and "rose is trapped" has only everyday words.

**Second attempt, kept.** "Hide from viewers each unknown word that is no part of a place" (69183530) does the same, but spares a word beside a sort of place: always before "School" or "Street", and before "Lane" only after "on", "at" or a house number. Of 52 first names in lower case before "is trapped", it hides 44, where none were hidden. In the first 2,795 messages of a public set of disaster messages and news, it hides 4,386 more runs of words in 70,651 words, most of them typos, rare words and unlisted towns.

**Left.** A lone name that is also a word of one of the five languages, such as "rose", "hope" or "minh": `viewers-read-some-names`. The text cannot decide it: "we have lost hope" is a missing child in one house, and despair in the next. Hiding every such word would leave viewers no text.
