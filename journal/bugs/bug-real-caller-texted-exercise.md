# A caller whom the board showed as real was texted "EXERCISE: no help is sent"

- **Found by** a model tester of the connectors.
- **It showed** so: Dee texted that she felt dizzy, a drill began, and she texted that she could not breathe. Her receipt, and the commander's answer, said that it was an exercise.
- **Cause:** The cloudlet took a sender for real only by the words "not a drill", in texts of the last day that no answer had replaced.
- **Fix:** It also goes by a call or a possible plea from before the drill, among all of the drill's texts.
- **Rejected:** Any text from before the drill. The hubs never get "good morning", so they would take its sender's later plea for an actor's, and the reply would not say how to put that right.
- **Test:** `sms.TestWhoeverPleadedBeforeADrillIsNotToldOfTheExercise`.
- **Cost:** In a drill, the first text after a restart reads the drill's whole log, and not its last day. That was not timed.
- **Not done:** A sender whose proof came by another cloudlet's number is still told of the exercise here, until they answer REAL.

## A real answer was then texted as an exercise

- **Found by** a model tester, with `real_answer_is_texted_as_exercise`.
- **It showed** so: A real call was closed with "Climb to the roof" while the gateway was down. A drill began, and the text went out with "EXERCISE / SIMULACRO".
- **Cause:** Two fixes met. One keeps the report of an untexted answer, as settled. The one above goes by the phone, and a settled report proves nobody real.
- **Fix:** An answer is real if it, or a text that it answers, is from before the drill.
- **Rejected:** Letting a settled report prove its sender real. The hubs lack it, so they would take her next plea for an actor's, and no reply would tell her.
- **Test:** `sms.TestARealAnswerThatIsTextedInADrillSaysNothingOfAnExercise`.
