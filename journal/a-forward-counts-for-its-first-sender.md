# One more report must not lower a score

## The problem

Ana forwards a warning, and ten minutes later Ben forwards the same one. The copies are one report: Ana's, with the value of Ben's. If Ana had also written in her own words, the score was 4 and not 6.
Each reporter scored by their *newest* report, which is the one worth most only while no forward is about. `lab/recount` took the highest worth, and the two disagreed in a run of 1,000 cloudlets.
The model in `tally`'s own property test had copied the fault, and the recount's test had no sender with both kinds of report.

The guards had the same fault. They took a reporter's first vote in hand, so a guard could be lighter than the event that it hid.

## Options

Only the first was built. The others were worked through on paper.

| Option | Verdict |
|---|---|
| Each reporter scores by their report that is worth most | Chosen. The same reports count as before, and the recount needs no change. |
| A forwarded text is a reporter of its own | One phone that forwards 1,000 texts would be 1,000 reporters. |
| A matching of senders to texts, of the greatest weight | No report lowers a score then, wherever it is put. But whether Ben's copy counts would hang on Ana's other reports, and change as they fade with no new cut. The gallery trusts a cloudlet's word on a photo for as long as the cut stands, so it would show a photo whose report no longer counts. |

## What holds

A report that is added to a log lowers no score, count of reporters or guard. Nor does one in the sender's own words that is put anywhere in a file.
A *forward* that is put before other copies of its text takes their place. If its sender counts already, the score is then lower than that of the file without it. No log grows that way.

## Checked

`tally.TestOneMoreReportOfTroubleLowersNoScore` tries every further report at every place. Its first version drew one report and one place, and passed 100 runs on the faulty code. The present one fails there at once, as does the recount's test.
