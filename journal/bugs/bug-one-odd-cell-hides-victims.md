# One odd cell hides a column of victims

A model tester found it with `probe.py`, on a real cluster. It showed in two runs of two, and each import exited with 0.

## Steps

Import three rows about damage, with `2`, `unk` and `0` under `# inj`. No row is a call. With `0` in place of `unk`, the first row is a call. `2+`, `2-3` and `2 adults` make no call either, nor does `Y` under `Inj?`.

## Cause

`countsVictims` takes a column only if every cell is a plain count.

## Test

`TestACountOfVictimsMakesACallWhateverOtherRowsHave`.

**Fix.** Half of the cells must be small counts, and none a large number.
