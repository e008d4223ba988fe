# An imported "not breathing" ranked as ordinary, and was dropped when it returned

**Found by.** A model tester of connectors.

**How it showed.** "We are trapped", with "My father is not breathing" under Medical needs, had urgency 37 in place of 124. A cell that went from "not breathing" to "breathing again" and back was "saved before", and the board kept the second.

**Cause.** A stray cell joined the text only if that was no call yet, and remarks were never weighed. A note counted as saved if any version had it.

**Fix.** The cloudlet weighs each remark of a call. Joining the cell to the text was the other way, but would make every such row of an earlier import a new report. A note is now compared with the newest notes. One that was replaced may be back, or be from an older file, and nothing tells which. So it is sent again if it tells of danger, and otherwise its row is named.

**Tests.** `alarm.TestACallIsAsGraveAsItsGravestCell`, `importer.TestANoteOfDangerThatReturnsReachesItsCall`.

**Cost.** Importing an older file can put its grave note back on a call. Asking about a saved row with remarks reads its text once more.

**Left.** A harmless note, or a count of people, that returns is only named.
