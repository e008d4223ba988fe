# The form refused a yes after a no, and gave a possible plea no code

**Found by.** Model testers, in Chromium and by HTTP.

**How it showed.** A sender answered No to the question on danger, went back, and answered Yes. They got a 409 and the whole form. The sender of a possible plea had no code, so after Finish a commander's answer could never be read. A code without its dashes was refused.

**Cause.** A post from an older version's page may be a reload, so it replaced nothing newer. Only calls and unread texts got a code.

**Fix.** A yes replaces a no about the same words, unless a version since has had the tick, which makes it a reload. It keeps a place that came with either answer. A possible plea gets the code and the button, and is not told that it is a call or has left. Dashes are optional.

**Tests.** `intake.TestAYesMayFollowANoFromTheSameReceipt`, `TestAReloadedYesUndoesNoLaterNo`, `TestAPossiblePleaGetsACodeForItsAnswer`.

**Cost.** None measured.

**Left.** "Report for a different person" closes the earlier reports on purpose, since the device may be handed on. A volunteer reads those answers by their codes, or uses the tick "I am reporting for someone else", which keeps them all.
