# An answer that one gateway could not text was texted by none

- **Found by** reading the code.
- **Cause:** After a day of any failure, a cloudlet told the hubs that the answer was texted.
- **Fix:** A cloudlet keeps trying while its gateway is down. After a day of refusals it stops, and tells nobody else to.
- **Test:** `sms.TestOnlyARefusedAnswerIsGivenUpAndOnlyHere`.

## Repeats cannot be ruled out

A cloudlet that crashes just before its request reaches the gateway has the same disk as one that crashes just after. A cut-off cloudlet sees the same whether or not a carrier has texted the answer.
In both cases it must risk either a repeat or silence, and it repeats. A text that has failed for an hour begins with "Earlier message".
The mark is `answer-texted-twice`.
