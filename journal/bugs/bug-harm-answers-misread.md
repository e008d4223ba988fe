# Answers about harm were read the wrong way round

**Found by.** A model tester of the clients. The false calls came from the fix of bug-harm-column-is-no-call.md.

**How it showed.** "No one was hurt" under "Anyone hurt?" made a call. "Trapped on the roof" under "Are you safe?" made none. A count of 2.0 that a spreadsheet saved as 2 doubled its row.

**Cause.** Few wordings counted as harmless, only the first word of an answer about safety was read, and the count joined the text as written.

**Fix.** More whole answers are harmless, and any other still makes a call. An answer about safety is a call if any of it denies that, or tells of a peril. The count is made plain.

**Test.** `importer.TestAnAnswerIsReadAsItsQuestionMeansIt`, `TestACountOfTheInjuredThatASpreadsheetSavedAddsNothing`.

**Cost.** A harmless answer in other words is still a false call.

**Tried and failed.** Taking denials of harm out of an answer's words. A model tester of clients' records showed that "No, injured" then lost its no, that "Yes, no help needed" made a call, and that ruling out
any name with a car in it lost "Is anyone stuck in a car?". A peril after a stop now always counts, and a yes is a call only with a reservation.
