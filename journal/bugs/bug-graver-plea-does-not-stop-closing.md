# A graver plea did not stop a closing

A model tester found it, with the script `pleas/graver_plea_does_not_stop_closing`. "My father is not breathing now" got its own row, and the only row with the address was closed from the older version.

**Cause.** A row's version counted only its own messages.

**Fix.** A message without a place also raises the version of each other row of its sender's that it may be about, unless that row is closed.

**Failed attempt.** "Refuse decisions that pass over a colleague, and show a plea in two rows" put the plea in both histories. That showed strangers' pleas in one another's rows, and `alarm.TestNoWordIsLostMixedOrClosedUnseen` refused it. So a plea that arrives after the closing still leaves the first row closed.

**Test.** `calls.TestNoRowIsClosedWithoutAWordInAnotherThatMayBeAboutIt`.

**Cost.** A shared device causes more 409s.
