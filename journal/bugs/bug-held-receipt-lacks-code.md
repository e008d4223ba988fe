# A held report's receipt had no code

- **Found by** reading the code.
- **It showed** so: While a cloudlet waited for its mirror, a caller got no code, and so could never read an answer.
- **Cause:** A code begins with the report's seq.
- **Fix:** A held report's code begins with 0. It is looked up among the held reports, and later as the code of a report that has moved.
- **Test:** `intake.TestAHeldCallersCodeReadsTheAnswerDuringAndAfterTheHold`.
