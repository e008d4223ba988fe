# A crew's page threw away a refused note, and changed in silence

- **Found by** a model tester in Chromium.
- **It showed** when a commander wrote while the crew typed: the report was refused, and its note was gone. A scene that went to another team just vanished. A new message had a mark only until a commander read it, and a commander's note had none.
- **Cause:** The page drew each reply afresh, and remembered only enough to vibrate.
- **Fix:** `crewnews.js` keeps what has come or gone until the crew presses "I have read this". What the crew itself closes or hands back is no news. A refused note fills the scene's next question.
- **Test:** `board.TestACrewsPageKeepsItsNoteAndSaysWhatHasChanged`. A screenshot showed that the first version marked a row's first message as new after each decision.
- **Cost:** A reload forgets the marks. The page cannot tell a closed scene from one that was given away, and says so.
