# "Check for an answer" left out the browser's own call

**Found by** a model tester, in Chromium. It did so after ten newer reports, and always without cookies.

**Cause.** The list was cut to ten before reports that are no calls were dropped. Forms were found only by cookie.

**Fix.** The cut is gone, and forms are found by all that surely tells one browser, its tag too.

**Test.** `TestABrowsersCallIsListedAfterManyReportsUntilItFinishes`.
