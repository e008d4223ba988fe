# Back refilled a fresh form with a finished sender's words

- **Found by** a model tester of the pages.
- **It showed** so: In Chromium with scripts and cookies, Back after Finish showed an earlier person's text, address and phone, once that page had left the browser's memory.
- **Cause:** Blank forms share an address, so Back loads the newest one, and the browser puts the old values into it.
- **Fix:** A blank form's name and action change when its device is handed on. A browser fills in only a form that has the same ones.
- **Rejected:** An address for each form. It costs a redirect, and a page that has left the cache is still fetched fresh and filled in.
- **Tests:** `intake.TestInABrowserBackRefillsNoFreshFormWithAFinishedReport`, `TestInABrowserASendersOwnWordsOutlastANewerBlankForm`. Only Chromium was tried.
- **Cost:** About 60 bytes a form.
