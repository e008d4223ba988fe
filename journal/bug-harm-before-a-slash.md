# A harm before a slash makes no call

**Found by.** The model tester `clients10`.

**How it showed.** A yes under "Life in danger/needs boat", or a count under "Injuries/Deaths", makes no call. The column is named as ignored.

**Cause.** What stands before a slash is taken for a survey's group, as in "injury_report/photo_taken".

**Fix.** Open. It is fixed only where the whole name is one question.

**Test.** `importer.TestAHarmBeforeASlashMakesACall`, marked.

**Cost.** None.

**Tried and failed.** Nothing yet. Refusing such a name when its cells are yeses or counts is left to try.
