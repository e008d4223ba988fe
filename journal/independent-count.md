# A count of the state's rankings that shares no code

## The problem

The benchmark compared each ranking with `crest rank`, which runs the same step. That shows the rounds to be right, but not the step. The torture's judge shares no code, but knows only its own scripted scenes on nine cloudlets.

## The options

| Option | Verdict |
|---|---|
| Count by the generator's `truth` | It measures grouping, which is a judgement: a tenth of the rows would differ with no bug. `crest-bench score` does that. |
| The judge's count | It takes an event from a scene's nature and a home from a rectangle, and is tied to rulings and forks. Only the ten lines that give an age would have fitted. |
| `crest rank --labels` | It covers only ranked events, so it cannot show that one is left out. It also repeats the whole window for every revision, some 2 million rows at the peak. |
| **`crest rank --matches`** | Every known event, and only the reports whose event has changed. |

A match is not taken back when its report leaves the window or its cloudlet is missing. So `lab/recount` must apply the cuts by itself, and cannot agree by accident.

## What it trusts

Which event a report stands for, after all-clears, corrections and forwards; each event's kind and position; and the home of an event with no position, or far from every district.
So it would not notice a report that the tally wrongly takes for ended. The torture's judge covers that. Twelve kinds of planted error are all caught.
