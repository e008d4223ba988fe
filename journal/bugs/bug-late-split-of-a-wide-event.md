# A late split drew its border through one part of a flood

- **Found by** a model's reading of [the fix for one scene](bug-halves-differ-from-receipts.md).
- **Cause:** A split that had waited for a cloudlet took any 12 reports for both parts, since a flood's parts never lie apart.
- **Fix:** The catalog keeps the event's outline from when the wait began (`Awaited`). The split goes on waiting while the middle of the pins has moved by a third of the way to the ruled place, in any direction.
- **A wrong guess** compared the outlines' radii too. Those are rounded up, and 8 of 16 one-sided cases passed for whole.
- **Test:** `learn.TestALateSplitDrawsNoBorderThroughOnePartOfAFlood`, which was marked. It now has eight seeds and either part, and wants the split once both are reported.
- **Cost:** A flood that has moved as far during the wait must be split anew.

## Why a split waits at all

A ruling gives one place or name. Take an event with crowds A and B, where only A's cloudlet answers, and another event that has only A. The samples are the same, and so are the rulings.
The first wants a border between A and B, and the second one through A. A border is for good, so any that is drawn now is wrong for one of them.
