# The board denied an answer that it had recorded

**Found by** a model tester, with `lost_reply_says_nothing_changed`.

**Steps.** Open the board through a TCP proxy. Answer a call, and let the proxy drop the connection when the reply comes.

**How it showed.** Chromium sent the request again by itself. The board said that nothing was changed, and kept the text for another try. After that try the caller had the answer twice. A closing that is sent twice has no Undo.

**Cause,** from reading the code. `Hub.post` in `hub.js` sends no `Idempotency-Key`, so the second request conflicts with the first.

**Fix.** Every request that the board posts has a key of its own.

**Test.** `board.TestAnAnswerThatTheBrowserSendsTwiceIsConfirmed`.
