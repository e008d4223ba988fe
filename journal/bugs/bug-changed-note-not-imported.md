# A changed note does not reach its call

A model tester found it with `notes.py`, on a real cluster. It showed in two runs of two, and each import exited with 0.

## Steps

Import a plea with a ticket, a time, a phone, an address and `2` under `People`. Change the cell to `9`, and import again. The row is "saved before", and the call still says 2. The same happens from `2 ft` to `6 ft`, from one gate code to another, and from words to a phone number. A note in a cell that was empty does arrive.

A note is also lost if it goes back to earlier words: `still waiting for boat`, `boat on scene`, `still waiting for boat` leaves the call at `boat on scene`. So is a note that is shortened.

## Cause

`notes` blanks every cell that looks like a number or a date before it asks, since a spreadsheet may rewrite those. The cloudlet takes a note for known if any version of the report contains it. That protects against an older copy of the file, which looks the same as a note that went back.

## Test

`TestAChangedNumberReachesItsCallOrStopsTheImport`. Notes that go back or are shortened have no test.

**Fix.** Short whole numbers and measures are compared too, word by word and without leading zeros.

**No fix** for a note that goes back to earlier words: that file is the same as an older copy, which must change nothing.
