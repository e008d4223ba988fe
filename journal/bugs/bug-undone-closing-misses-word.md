# A row whose closing was undone lacked a later message

**Found by** a model tester, with `undone_closing_misses_word`.

**Steps.** Text "We are trapped at 12 Elm Street" and "My father is not breathing". Close the first row, text "The dog bites, be careful", and undo the closing.

**How it showed.** The open row with the address never showed the third text. It is older than the change to kin rows.

**Cause,** from reading the code. `wasClosedAt` leaves out an undo that is later than the message.

**Fixed,** as [this entry](bug-graver-plea-lacks-its-address.md) tells. `alarm.TestARowWhoseClosingIsUndoneShowsWhatWasWrittenMeanwhile` shows it.
