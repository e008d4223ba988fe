# Viewers lost words and counts of a plea

**Found by.** the model tester `calls2`

**How it showed.** `Trapped in attic.please hurry` became `Trapped [e-mail] hurry`, and `3 Kids` lost its number.

**Cause.** Any letters passed for a domain, and a counted word had to be in lower case.

**Fix.** An address spelled with `at` must end in a public suffix. Words for people count in any case.

**Test.** `TestAPleaKeepsItsWordsAndCounts`.

**Cost.** `at home.help` still looks like an address.

**Tried and failed.** Nothing.
