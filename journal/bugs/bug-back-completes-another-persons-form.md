# Back, for the next person, replaced the last one's call

**Found by.** A model tester of the calls

**How it showed.** A volunteer went Back, added the next person's phone and sent. It was saved as a correction.

**Cause.** Any post that only filled blanks was taken for the resend of a form that broke off.

**Fix.** The cloudlet remembers which forms broke off. Any other is asked whether it is a correction.

**Test.** `TestAFormThatCameWholeIsNotCompletedUnasked`.

**Cost.** After a restart of the cloudlet, a true resend is asked too.

**Tried and failed.** Nothing.
