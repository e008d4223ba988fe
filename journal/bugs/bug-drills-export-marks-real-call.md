# A drill's export marked a real call as an exercise

- **Found by** the author of [the marks of real calls](bug-real-call-passes-for-an-actors.md), and again by a model tester.
- **It showed** as `"exercise":true` beside `"real":true` in `calls.jsonl`.
- **Cause:** The export marked each line without reading it.
- **Fix:** A real call's line has `"exercise":false`.
- **Test:** `client.TestADrillsExportMarksNoRealCallAsAnExercise`.
- **Cost:** Each line of a drill's export is parsed once more.
