# A harm before a slash made no call

**Found by.** A model tester of the clients.

**How it showed.** A yes under "Life in danger/needs boat", or a count under "Injuries/Deaths", made no call. The column was named as ignored.

**Cause.** What stood before a slash was taken for a survey's group, as in "injury_report/photo_taken".

**Fix.** `reportfile/slash.go` reads such a name with the file's other names. It is a group if it is written as a survey's identifier, names a section, is followed by a whole question, or heads several columns of a survey.
Alone in a file that is no survey, it is one question, and so is a group with a bare count ("injuries/how_many"). Anything between is refused, if an answer would make a call.

**Tests.** `importer.TestAHarmBeforeASlashMakesACall`, `TestASurveysGroupThatNamesAHarmNeedsNoFlag`, `TestASlashThatMayEndAGroupOrMeanOrIsRefused`.

**Cost.** A survey whose group "Injuries" has one labelled question is refused at its first yes. Without the survey's own columns, that yes makes a call.
