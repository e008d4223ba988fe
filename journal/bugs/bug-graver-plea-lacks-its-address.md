# A plea and its address were in different rows

- **Found by** the torture, and model testers with `sms_second_plea_loses_address`, `sms_address_places_neither_plea` and `late_text_moves_decision`.
- **It showed** so: After "We are trapped at 12 Elm Street", "My father is not breathing" had a row with no address, and the first row stayed closed. Two pleas and then an address made three rows, and the one with the address had no urgency.
- **Cause:** A second plea heads its own row, since it may be about a house across town. Two special cases each copied one sort of message between such rows, one way, and numbered their roles by the order of the rows.
- **Fix:** One rule, in `scene/kin.go`. Rows of one device that nothing sets apart are kin. After all messages are filed, each row shows its kin's later words, the pleas that only it may lead to, and the place that it lacks. A bare place fills the newest of them. A role depends on the row, so a late call moves no decision. Entries before format 7 keep their old rule.
- **Rejected:** One row for both, and drawing the second plea at the first one's address. A father in the room and a father across town give the same bytes.
- **Tried first:** "Refuse decisions that pass over a colleague, and show a plea in two rows" showed the plea unmarked, so a reader took it for the row's own. Such messages now have `filed_elsewhere`.
- **Tests:** `scene.TestAPleaIsInAnOpenRowWithItsDevicesAddress` and `TestALateMessageReopensOnlyTheRowsThatGainOne` are seeded. `alarm.TestTheRowWithTheAddressHasAllThatMayBeAboutIt` has the texts.
- **Changed tests:** `alarm.TestNoWordIsLostMixedOrClosedUnseen` wanted each text in one call's history, which is this bug. It now wants each filed once, and shown elsewhere only in its own device's rows, with no other address or contact. The board's "a call that goes on" wanted one open call after "help", which was the row without an address. It now wants both. That showed that a later word reopened only the row without one.
- **Cost:** If the rows are two households, the first gets too much urgency, and may be reopened. `sms_second_plea_loses_address` looks only at the first row with the words, and so still objects to the father's own.

## What the first form of the rule broke

A model tester found these, and each is fixed.

| Script | What went wrong | Fix | Test |
|---|---|---|---|
| `owner_leaks_to_former_kin` | Once an address parted two rows, one's owner passed to the other. | A decision never follows a message that its row only showed. | `scene.TestADecisionStaysWithTheCallThatItWasMadeOn` |
| `his_address_fills_senders_row` | "He is at 40 Oak Avenue" filled the sender's own row, as the newest. | A word says whether it speaks of its sender or of another. In doubt it fills no row. | `alarm.TestTheRowWithTheAddressHasAllThatMayBeAboutIt` |
| `street_row_misses_second_plea` | A row with only a street lacked the plea. So did one whose kin got a neighbour's number. | Any place will do, and only a word that says whose address it gives parts two rows. | The same |
| `gate_code_becomes_place` | A guessed name filled the row without a place. | In a later word or a correction, a guessed name in lower case is no place, unless it stands alone or follows a word such as "at". | `alarm.TestALandmarkInALaterWordKeepsItFromNoRow` |
| `undone_closing_misses_word` | A word sent while a row was closed stayed out of it after the undo. | A row that has been reopened shows it. | `alarm.TestAWordBetweenAClosingAndAReopeningShowsInThatRow` |
| `answer_reaches_next_households_receipt` | An answer went to the receipts of both rows. | It goes only to a row's own messages. | `calls.TestAnAnswerGoesToNoMessageOfARowsKin` |
