# Finish left pages readable

**Found by** a model tester, in Chromium. Without cookies, behind a gateway, Back showed an earlier answer or an unsent text. With cookies, a first tab stayed readable after Finish in a second.

**Cause.** Only saved forms have a note that Finish can close. A page checked itself only when it was loaded or came back.

**Fix.** The desk counts the handovers that may have been at a visitor's browser, and each page carries the count at its writing. A page also checks itself when its tab is shown again.

**Wrong guesses.** A note for each blank form would let phones' probes flush the notebook. A count for each tag missed the page for answers, since a browser has one tag for each address. Checking on every change of visibility also ran as a page was left, and its redirect overtook the link that had been pressed.

**Not fixed.** Without scripts, nothing can change a tab that is open. Without cookies, an unsent form in an open tab is left alone, since a look-alike's Finish would take away a plea that is being typed.

**Test.** `TestFinishCoversPagesThatSavedNothing` and `TestInABrowserFinishInASecondTabHidesTheFirst`. A headless tab never loses focus, so the latter sends that event itself.
