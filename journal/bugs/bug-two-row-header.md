# A header of two rows lost its groups' meaning

**Found by.** A model tester.

**How it showed.** "Call taker" above "Phone" made all callers one reporter, so one cleared the call of another. An x under "Life in danger?" and "Yes" made no call.

**Cause.** Each name came from one row.

**Fix.** Such a file is refused, with the name to write, if a group asks about danger, or makes a phone or one of several places somebody else's. Other groups are passed over as before.
The names are not joined, since the rows that an earlier release imported are known by how it read them.

**Test.** `importer.TestAGroupThatChangesWhatANameMeansIsRefused`, `TestOtherRowsAroundAHeaderNeedNoFlag`.

**Tried and failed.** At first any row above the header but a lone cell in the first column was one of groups, and a model tester of the fixes had files refused for a title such as "Shelter 4 call log". A row with a date, a page or a label is now a title, and so is a cell above both the event and its sender (`TestATitleInAnyCellsIsNoGroup`).

**Cost.** The user must edit the header, or settle that field with `--column`.
