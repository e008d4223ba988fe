# A question of danger that asked for details made no call

**Found by.** A model tester of the clients.

**How it showed.** A yes under "Are you trapped? If yes, give details" was joined to the text, with no call and no warning. "Is anyone in danger of any kind?" and "Do you need to be rescued?" were ignored.

**Cause.** Words such as "details", "kind" and "names" ruled a column out wherever they stood, and a column that was taken for the text was never read as a question.

**Fix.** A name is also read up to the end of its first question, and so are the text's own columns.

**Test.** `importer.TestAQuestionOfDangerCountsWhateverFollowsIt`.

**Cost.** Any words but a denial under such a name make a call.
