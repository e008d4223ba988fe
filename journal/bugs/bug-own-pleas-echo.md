# Three families with the same words shared a row

- **Found by** a model tester's recorder, which follows households among crowds: 36 of 339 were in another's row.
- **It showed** so: Three devices each sent "We are trapped in Cypress Towers" from that building, and got one row.
- **Cause:** The very same words from one named building were taken for a crowd without an event. That rule lacked the test for a witness's words, which a crowd with an event has.
- **Fix:** Both use one test. The cloudlet marks a call that fails it as `Personal`, so rows of an earlier release stay as they were.
- **Test:** `alarm.TestStrangersShareARowForTheSameWordsOnlyIfThoseAreAWitnesss`.
