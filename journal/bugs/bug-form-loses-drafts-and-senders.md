# The form lost drafts, and counted one person as two

**Found by** model testers, in Chromium. The tests are in `intake/wayback_test.go`.

| How it showed | Cause | Fix |
|---|---|---|
| "Check for an answer" and then "Report an event" lost a draft. | The page of answers overwrote it. | That page sets it aside for the same person's next form. |
| A reload while the cloudlet was down lost it too. | After an error page, Chromium reports a reload as a new visit. It also drops `history.state`. | An unsent draft returns to the same address at the same length of history. |
| A second change of language dropped the warning about a chosen photo. | Only the first post named the photo. | The form carries the warning along. |
| A call that was taken back read "on the responders' list". After a correction, "no word yet that anyone has seen it" stood beside the answer. | The page did not know what the sender had done since. | It says "Taken back", or speaks of the correction. |
| The page of answers had no way to correct the call. | It has none of the call's words. | A button opens the saved words, in the sender's browser only. A code still only reads. |
| After "Report for a different person", that person's follow-up was a second reporter. | The link ticked "for someone else", which stays on. | The link names a new sender, and ticks nothing. A tick that a volunteer makes still stays on. |
| "Send another report" on a photo's receipt made a second reporter. | That receipt names nobody, since its address can be read over a shoulder. | In the form's browser the link names the sender. Any other browser is sent back to the first page. |

**Limits.** Without scripts, only Back returns to a draft. Whoever opens the start page in a second browser is still a second reporter.
