# A drill's page made a real call after the switch

- **Found by** a model tester in Chromium.
- **It showed** when an actor's phone reloaded its receipt after the storm had begun: the played plea became a real call. So did the receipt's Yes and Correct. Its code got "check that you are on the Wi-Fi".
- **Cause:** A reload posts the form again. It is known as a repeat by the report that it saved, which the switch has hidden.
- **Fix:** A form's note keeps a hash of the last four texts that it saved in a drill. If one is posted again once its report is gone, the form comes back filled in, says that the exercise has ended, and saves at the next press. The message for a wrong code names exercises too.
- **Weighed, and not built:** marking each page that is drawn in a drill. That would also hold back the first words of somebody who opened the form just before the switch.
- **Tests:** `intake.TestADrillsPageMakesNoRealCallUnasked`, `TestADrillsPageSavesAnyNewTextAtOnce`.
- **Cost:** A real victim who was taken for an actor, and who sends the same text after the switch, must press Send once more. A changed text, "this is not a drill" and a post that broke off are saved at once. The four translations are a model's.

## Also on the receipt

A possible plea could get four red boxes, one of which called it a greeting. It now gets only those on its danger and its place. After a yes, the receipt spoke of "your correction", which it now keeps for a change to a call. `TestAPossiblePleaIsCalledNeitherAGreetingNorACorrection` checks both.
