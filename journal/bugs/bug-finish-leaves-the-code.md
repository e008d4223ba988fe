# After Finish, Back showed the caller's code

**Found by** a model tester, in Chromium. Check by code, Finish, and go back twice: the code was in the box, and gave the next person the answer.

**Cause.** The page is never stored, so Back fetched a fresh one, which belongs to the next person and is rightly not covered. The browser then filled in what had been typed. The earlier test read only `innerText`, which lacks typed text.

**Fix.** The form has `autocomplete="off"`, so the browser keeps nothing of it.

**Test.** `TestInABrowserNoWayBackShowsATypedCodeAfterFinish`, which failed in all four kinds of browser.
