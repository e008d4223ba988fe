# A correction that says "we" turns 40 people into 2

- **Found by** a model tester, with `correction_we_shrinks_count`.
- **Steps:** Send "40 residents are trapped at 12 Oak Street, the water is 5 feet deep". Correct it, with `corrects`, to "We are in the blue house". In the variant `street`, correct it to "Sorry, we are at 66 Elm Street".
- **It showed** so: The row goes from 40 people and urgency 120 to 2 people and 69. In `street` it has 2 people and 37, and loses the water too.
- **Control,** which passes: The same words are a later message.
- **At 2a105fa:** Wrong too: it dropped all points, and in `street` gives the same result.
- **Cause,** from the code: `correctedNumbers` takes the 2 that the reader guesses from "we" for a stated number. In `street` the correction is read as a plea with a sign of its own, so `weighs` drops the whole earlier plight.
- **Fix:** A cloudlet says which parts of a correction's plight are guesses. Signs, people and water are each replaced by themselves, and only by what is stated. "One person is diabetic" only adds: words replace a danger or a count only if they mostly repeat the call, or have a word such as "sorry". A correction that repeats one of several dangers keeps the others, unless it is from the form, which sends the whole text.
- **Test:** `alarm.TestACorrectionReplacesOnlyWhatItStates`.
- **Cost:** Two bits, and a second reading, for each correction of a plea. "Only my mother is trapped" gives no number, and leaves 40 people.
- **A wrong guess:** "Only" and "just" counted as taking something back, so "Only one of us can swim" left 2 people (`only_shrinks_count`).
