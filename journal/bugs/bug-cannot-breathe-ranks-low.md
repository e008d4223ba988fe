# "I can't breathe" ranked below any trapped person

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** It had urgency 20, and "I cannot breathe" 100. "No, I can't breathe" had fallen to 20 too, once its "No" was no longer read.

**Cause.** Only the model said whether this is a matter of minutes, and it scored the short text too low. So it did "No puedo respirar".

**Fix.** Those very words in a call mean that somebody may be dying, as the word "dying" does. The model was not trained again.

**Tests.** `feature.TestWhoeverCannotBreatheMayBeDying`.

**Cost.** A call that uses them as a figure of speech ranks high.
