# The form missed Vietnamese and Creole addresses, and "right here"

**Found by** a model tester, in a browser.

**How it showed.** "12 đường Elm" and "12 lari Elm" were no houses. "Right here" placed a report only in English and Spanish.

**Cause.** The place box is not glossed, and neither word was a sort of street. The glossaries turned "right here" into a plain "here".

**Fix.** Both words lead a street's name, and each glossary has the phrase. A leading word may still be a name, as in "120 Duong St".

**Test.** `TestTheFormsOtherLanguagesSayWhere`.

**Cost.** None was measured.
