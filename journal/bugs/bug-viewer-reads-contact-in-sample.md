# A viewer read a contact in an event's sample text and names

**Found by.** A model tester of the clients. The names were found while fixing it.

**How it showed.** A contact of "Telegram" and a handle, repeated in the text, was taken out of the call but not out of the event's page. The handle also became the event's name, in every feed.

**Cause.** A sample came to the hub without its report's contact. The reader took any unknown word for a name. Calls were cleaned only of a contact that was repeated letter for letter.

**Fix.** The words of the contact that a report repeats travel with its sample. One function, `redact.Message`, takes a contact's words out of calls and samples, in any order, case or accents.
The reader drops a name that the contact repeats, unless it is surely a place, or stands beside the trouble in a report with no other place.

**Tests.** `outage.TestAViewerReadsNoContactOrHouseNumberByAnyRoute`, `redact.TestAContactGoesHoweverItIsRepeated`, `feature.TestAContactNamesNoEvent`.

**Cost.** Those words' bytes, on the link and in the ledger. A viewer loses a word of a text that the contact happens to share.

**Tried and failed.** Sending the whole contact, which put every sampled sender's into the ledger and its backups.

**Left.** A sample is cleaned only of its own report's contact, and those that an earlier release fetched have none to go by. "Fire at Maria Lopez house" names its event so, since dropping the name would lose the report's place.
