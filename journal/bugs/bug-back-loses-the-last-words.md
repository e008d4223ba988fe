# Back from an error page lacked the last words

- **Found by** a test that failed once, and then by stopping the page's renderer for 2 s as the form's request arrived.
- **It showed** as an empty form after Back, if its text had been typed in the second before Send, the cloudlet was down, and the browser had kept no page in memory.

| Browser | Sent at once | Sent at once, renderer stopped | Sent after 1.5 s, stopped | Sent after `replaceState`, stopped |
|---|---|---|---|---|
| No scripts | kept | **lost** | kept | kept |
| Scripts, no page in memory | kept | **lost** | kept | kept |
| Scripts and memory | kept | kept | kept | kept |

Each ran twice.

- **Cause,** as these results suggest: Chromium notes a form about a second after a change, and again on leaving the page. An error page has another process, and the browser does not wait long for the old one.
- **Fix:** As the first form is sent, its script calls `replaceState`, which has the browser note it at once.
- **Test:** `intake.TestInABrowserTheLastWordsOutlastBackOnABusyPhone`, which keeps the page busy by a script. It failed twice of twice without the fix.
- **Left:** A page without scripts can do nothing of the kind. Nor does a form that was itself posted, such as a correction, since Back would then have to fetch it. There the last second's typing can still go, on a phone that is busy just then.
