# The calls' page dropped typed text, and printed only 200 calls

**Found by** model testers, in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A refused Close or Answer lost its text. | A conflict closes the question, so that the news can be read. | The message quotes the text, and the same question opens with it again. This holds for every question. | `TestARefusedAnswerKeepsItsText` |
| An answer of spaces was "recorded". One of 301 characters got the API's wording. | The browser's `required` accepts spaces, which the page then left out. | `mistakeIn` checks each question before it is sent. | the same |
| A print of 284 calls ended at 200, without the acknowledged ones. | The screen has one page of the list. | The board fetches all pages as the browser begins to print. | `TestAPrintHasEveryPageOfTheCalls` |
| Both sides of a cut assigned a team, and the row showed one owner. | The page did not know of the conflict. | A row with `conflict` is marked, and lists its decisions. | `TestOnARunningCluster`, a conflict across a cut |
| A viewer's search replaced the list with an error. | The hub refuses it, since guesses would reveal hidden words. | A viewer has no search box. | `TestAViewerIsOfferedOnlyTheFiltersThatItMayUse` |

**Cost.** A browser that is about to print waits for no promise, so those requests hold the page. With the hub lost, or beyond 5,000 calls, the print says at its top that it is cut short.
