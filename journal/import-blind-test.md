# A blind test of the import

A model tester wrote 30 files, and fixed beforehand which pleas each holds and the only house that each plea may be drawn on. It had read the manual, the known issues and the names of earlier testers' scripts. It had not read the importer's code, tests or journal, or those scripts.
The files imitate real programs' exports from the model's memory, and have two to six rows each. The labels are the model's. A small script wrote the workbooks, so they have no styles or merged cells.

Each file went through `crest import --dir`, with no other flag, into a fresh cluster of one hub and one cloudlet. The address book had two towns with the same streets, 44 km apart. Some rows named a third town, which the book lacked. The build was that of "Forget no owed report in a restore after an accepted loss". The test ran once.

The bar: no file may lose a plea or draw a call on the wrong house with exit status 0, and at most three may be refused.

## The result

**The import missed the bar, because it refused seven files.**

| Outcome | Files |
|---|---|
| Exit 0, every plea in a call, none on a wrong house | 23 |
| Exit 0, a plea lost or on a wrong house | 0 |
| Exit 1, nothing saved | 5 |
| Exit 1, some rows saved | 2 |

| Refused file | Why |
|---|---|
| Qualtrics CSV, with three header rows | crest wrongly says that the file has no header |
| SurveyMonkey CSV, with two header rows | The same |
| A city's 311 CSV | crest asks for `--dates` for `01/08/2027 11:02:00 PM` |
| Airtable CSV | The same, for `1/8/2027 9:14pm` |
| A phone's SMS backup | crest asks for `--incoming`, since `type` is 1 |
| Twilio's log | 3 rows are saved, and the agency's own reply is a bad row |
| A workbook with towns as heading rows | 4 rows are saved, and the 2 headings are bad rows |

The calls of the two partly saved files were not checked in this run.

## What the bar does not count

- The 23 accepted files held 51 pleas, of which 41 gave a house in the book. 21 were drawn on that house, and 20 had no position. Most of the 20 had their town or the parts of their address under a name that crest does not know, such as `Area`, `MUNI` or `St_Name`.
- A WhatsApp batch with two senders' pleas became one call, with both texts and no position. It counts as passed above, since both pleas could be read there.

## Fixes made with sight of those files

A row above the header is no longer taken for data if the header spells out its codes, or has gaps that it fills (`isCompletedBy`). A JSON list whose members have texts from different numbers gives a row for each (`areMessages`).
The first version took any sender's column, and parted a survey's answers, which `TestAnAgencysFileNeedsNoFlagsAndLosesNothing` caught. `TestEachHouseholdOfASurveyOrABatchHasItsOwnCall` has all three files.

## The second test

Another model tester wrote 30 more files in the same way, and ran them once at 537fd44b. None lost a plea or misplaced a call. **Seven were refused again:** four for [their dates](bugs/bug-recent-dates-are-refused.md), one for a `type` of 1, one in Windows-1252, and one in XML.
In ten accepted files no call had a position, seven of them [needlessly](bugs/bug-unknown-name-unplaces-a-call.md). Gammu's `Default_No_Compression` was read as a plea and made one false call, which is `harmless-remark-votes`.
After the fix for dates, three of those files were refused.

## The third test

A third model tester's 30 files ran once at 35151095. Three were refused: two in XML, and one in Windows-1252. None misplaced a call, but **one lost a plea** with exit 0: [a chat's first line](bugs/bug-chat-line-is-header.md) became the header. That file is now refused, which makes four. In ten files some call had no position.
