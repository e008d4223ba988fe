# The same words for someone else were taken for a resend

**Found by** a model tester, in Chromium. Send, go back, tick "for someone else" and send again: the old receipt showed, and nothing was saved.

**Cause.** A resend was known by its form and its words, without the tick.

**Fix.** If the tick has changed, the form asks, as it does for other words.

**Test.** `TestTheSameWordsForSomeoneElseAreNoResend`.
