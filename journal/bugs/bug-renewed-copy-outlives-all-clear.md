# A renewed report outlived its all-clear

- **Found by** a model tester, with `renewed_copy_outlives_all_clear`.
- **It showed** so: Senders of a carried fire wrote "The fire is out". The carrier linked half a window later, and the fire was ranked again.
- **Cause:** A renewed entry corrects its own first entry. The count took a renewed all-clear for the correction of a message that it could not find, so one without a place ended nothing.
- **Fix:** `Vote.Renewed` has it follow its sender's last report, as its first entry did. It is not renewed behind a late report if it may speak of a report between the two, since it would outlast that one and then end the wrong report. The late report then stands once the all-clear has faded.
- **Also found,** by reading: a packed vote without extras took `TextedAt` from its neighbour.
- **Tests:** `tally.TestARenewedAllClearEndsWhatItsFirstEntryDid`, `tally.TestAPackedVoteTakesNoExtrasFromItsNeighbour` and `carrier.TestAnAllClearOfALaterMessageIsNotRenewedBehindAnEarlierOne`.
- **Cost:** One byte in each correction's vote. An import that overtakes such an all-clear reads the later part of the log once more.
