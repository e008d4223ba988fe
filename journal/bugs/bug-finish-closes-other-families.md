# One family's Finish closed other families' reports

**Found by** a model tester, in Chromium. A family added a photo on its own phone to a report that a volunteer had entered, and finished. The volunteer could no longer correct another family's address.

**Cause.** `desk.finish` took the senders of the page's form for the leaver's, the tablet's cookie among them.

**Fix.** It does so only if the leaver may be the form's browser.

**Test.** `TestAFamilysFinishOnItsOwnPhoneClosesOnlyItsReport`.
