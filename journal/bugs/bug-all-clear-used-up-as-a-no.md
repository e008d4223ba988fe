# A caller's all-clear was used up as a no

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** A possible plea was asked about, its sender texted "We are trapped", and later "We are safe now". The call got no all-clear.

**Cause.** Words that all are well had come to count as a no, and the question stays open after a call, which may be for somebody else.

**Fix.** From a phone that has called, such words are saved as they are, unless they begin with the word no.

**Tests.** `sms.TestACallersAllClearIsNotUsedUpAsANo`.

**Cost.** The possible plea then gets no no.
