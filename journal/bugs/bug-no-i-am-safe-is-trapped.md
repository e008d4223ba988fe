# "No, I'm safe" was a trapped person

**Found by.** A model tester of outside systems.

**How it showed.** "No, I'm safe" and "no we are fine" made calls of urgency 25 to 37, by SMS and in `crest read`.

**Cause.** The reader took the "No" for a negation of what followed.

**Fix.** An English no that opens a text, before a subject such as "I" or "we", is left out of the reading (`feature/interjection.go`). It can negate nothing there. Spanish is left alone, since "no estoy bien" does negate. The model was not trained again.

**Test.** `feature.TestANoThatAnswersAQuestionNegatesNothing`.

**Cost.** One anchored match for each report.
