# Mending imports without more guessing

Model testers found six faults in imports and gazetteers. Most came from a guess, so most fixes take one away.

| Fault | Cause | Fix |
|---|---|---|
| "Ditto Landing" became the address above | A cell's first word was taken for a mark | The whole cell is a mark that the user decides. "ditto, and a baby" is still read without asking |
| "Total 15" refused a JSON Lines file | The search for totals ran on JSON | It runs only on sheets |
| A layer that was published again counted twice | `OBJECTID` was the id, and a GIS numbers it anew | It is no id, nor is a feature's `id` that repeats it. The row's content names it |
| A head count was only a remark | No column could give `people` | The option `gives` |
| A gazetteer lost a sheet | A sheet with another header was left out in silence | Degrees on an unread sheet refuse the file |
| Shelters were named after their coordinators | Any column ending in "name" passed | It must name a place, or be the only candidate |

Widening the rule for ids that count lines was the other way to mend the layer. It needs a bound on the first number, and a layer may start anywhere.

`gives` is an option and no role, so that the cell stays a remark. A corrected count is then a note like any other, and is sent as a correction.
The count is left out of a row's derived id, or each row of an earlier import would get a new one.

## A second import's changed numbers

A number counted as changed only if it was written as before, so `504-555-0142` to `15045550999` was missed. Two phone numbers, numbers, clocks or dates are now compared by value.
Two cases remain, and the input cannot decide them:

- A change of kind. `9/14/2026` to `46279` is what a spreadsheet does by itself, and so is `50%` to `0.5`.
- A date with a clock. `Pickup: 1/9/2020 10:00` to `11:00` is a correction, and the same change under `EditDate` is made by each export. Only the column's meaning parts them. Sending both once reopened calls at each import (`TestACellThatAProgramChangesMakesNoNewCall`).
