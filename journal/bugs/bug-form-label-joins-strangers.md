# A form's label joined 30 villages

**Found by** a model tester, with `grouping/form_label_joins_strangers`. "Caller Remark:" in each text became the place of one event.

**Cause.** Capitalised words are a name, and this one was in every report, while each village was in one.

**Fix.** Words that begin a sentence and end in a colon are a label, unless they hold a facility or are listed. People also begin with their town and a colon, so at the start of a text, or after a comma, the report must give its place apart (`feature/label.go`).

**Not fixed.** A label at the very start of texts that have no place apart cannot be told from an unlisted town. [The scores](bug-two-relatives-move-a-town.md) are of both changes.

**Test.** `TestAFormsLabelJoinsNoStrangers`.
