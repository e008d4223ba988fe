# A key or a click acted on another household's call

- **Found by** a model tester of the board.
- **It showed** so: After a redraw, Enter acknowledged a new call or undid another ruling, and the button under the pointer became another row's.
- **Cause:** The focus was restored to the first button with the same HTML. Only some redraws heeded the pointer, and only for 5 s.
- **Fix:** Each row has a key, which the focus follows. One place decides whether a redraw waits, and shows a notice if it does. A click is refused if another row was there within a second.
- **Tests:** `board.TestTheKeyboardStaysWithItsCall`, `…Ruling`, `TestRowsStayUnderThePointerAndTheBoardSaysSo`, `TestATapOnARowThatHasJustMovedDoesNothing`.
- **Cost:** A pointer that rests on a row's button holds the page, under a red notice. Scrolling to keep the row in place was considered: a short page cannot scroll.
