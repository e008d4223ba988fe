# Viewers lost words and counts of a plea

**Found by.** A model tester of the calls

**How it showed.** `Trapped in attic.please hurry` became `Trapped [e-mail] hurry`, and `3 Kids` lost its number.

**Cause.** Any letters passed for a domain, and a counted word had to be in lower case.

**Fix.** An address spelled with `at` must look like one, end the text or follow a word about mail. Words for people count in any case, unless a name goes on.

**Test.** `TestAPleaKeepsItsWordsAndCounts`.

**Cost.** `at home.help` still looks like an address.

**Tried and failed.** A test for a public suffix, since `help`, `no` and `my` are all among them. Any word for people as a count, which showed
`214 Niños Héroes`. A model tester found both: `TestAPleaThatRunsOnIsNoAddress`, `TestAStreetNamedAfterPeopleKeepsItsHousesHidden`.
