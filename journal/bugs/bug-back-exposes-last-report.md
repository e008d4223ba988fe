# Back gave the next person the last one's report

- **Found by** a model tester of the form.
- **It showed** so: On a shared tablet it could be read, replaced and taken back, even after "Report for a different person".
- **Cause:** Nothing ended a form. Its id was all that a correction needed, and the browser kept the pages.
- **Fix:** A cookie counts turns, and each page carries its own. The cloudlet refuses an earlier turn's saved form, and one line of script blanks its pages. A changed form has no default correction.
- **Tests:** `intake.TestFinishingClosesAReportToTheNextPerson`, `TestInABrowserBackShowsNothingOfWhoeverHasFinished`, `TestAChangedFormDefaultsToNoCorrectionInEitherLanguage`.
- **Cost:** A finished report cannot be corrected. For browsers without scripts or cookies, see bug-back-without-scripts.md.
