# "We are not hurt just trapped" was an all-clear

**Found by.** A model tester of the clients.

**How it showed.** Without a comma, the denial took in the plea, which marked the call and ended the vote. "We are trapped at 12 Elm St. Can you
come?" was no call, since the full stop was taken for the abbreviation's and the whole was a question.

**Cause.** A negation or a question mark governs its clause, and two kinds of pause went unseen.

**Fix.** A new statement after a denied trouble starts a clause, and so does a sentence after a street's abbreviation. A sender who states that they
are trapped has called, whatever the other clauses say.

**Test.** `feature.TestANegationEndsAtTheNextStatement`, `TestAFullStopAfterAStreetEndsItsSentence` and `TestWhoSaysThatTheyAreTrappedHasCalled`.

**Cost.** "We are not hurt or trapped" is not heard as an all-clear.

**Tried and failed.** Nothing.
