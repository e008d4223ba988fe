# A fraction in its own column is ignored

A model tester found it with `probe.py`, on a real cluster. It showed in two runs of two, and each import exited with 0.

## Steps

Give the hubs a book with 14, 14 1/2, 22 and 22B Oak St. Import a plea with `14,1/2,Oak St` under `House Number,Fraction,Street`. The call is drawn on 14. With `22,B` under `House Number,House Number Suffix`, it is drawn on 22.

`14 1/2 Oak St` in one cell is drawn rightly. With two spaces or a no-break space before the fraction, it is drawn on 14.

## Cause

`partAfter` reads only the text before the remarks, and `fraction` allows only one plain space or a hyphen. Only the compiler of the book looks for a fraction in another column.

## Test

`TestAFractionInItsOwnColumnKeepsACallOffTheWholeNumber`. The letter and the spaces have no test.

**Fix.** A remark that is only a fraction, or a letter up to D, is part of the number. Any white space may stand before a fraction.
