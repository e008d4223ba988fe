# One import dropped a note of danger that came back

**Found by.** A model tester of the connectors. It lay in [the fix of the first import](bug-first-import-drops-a-later-line.md), and in older code too.

**How it showed.** A ticket's three lines said "not breathing", "breathing again" and "not breathing". The import exited with 0, and the call said "breathing again". Importing the unchanged file then reopened the closed call.

**Cause.** A round looks all its rows up before it sends any. The third line was compared with the note that the call had before the round, and was taken for saved. The tester saw that with a new call. A property test showed the same with a saved call whose log had gained two lines.

**Fix.** A line that goes back to a note which its round replaces waits for the next round, and so does each later line of that call. Lines with new notes still go in one round.

**Wrong guess.** The first attempt knew a call by the ID that the cloudlet had found. That is the ID of a correction once there is one, so a call's lines had two keys.

**Test.** `importer.TestACallHasTheNoteOfItsLastLineHoweverTheLogGrows`.

**Cost.** One more round of lookups for the lines that wait.
