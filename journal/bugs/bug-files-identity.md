# Imports took two households for one, and one for two

**Found by** a model tester: `files/other_household_saved_before`, `files/renumbered_rows_count_twice`, `files/resaved_clock_counts_twice`, `files/first_mapping_not_restored`, `files/utf16_export_counts_twice`, `files/name_makes_one_reporter`, `files/hotline_number_is_the_contact`.

**How it showed.** A second household was "saved before". Renumbered lines, rewritten clocks and an export in UTF-16 counted twice. Going back to a mapping changed nothing. "Maria", 911 and the hotline's own number made strangers one sender or contact.

**Cause.** A row's identity was its id and the cells that were read, with its time as written. Any cell under a sender's column was believed.

**Fix.** A report keeps `Marks`, a hash of each telling cell that is not read. Two rows differ if one column has different marks, so a cell that is filled in later changes nothing. Cloudlets also show the reports in a row's words, and the importer matches those whatever their line numbers and the spelling of their times (`importer/resaved.go`). A time keeps its offset. A reading that was corrected away no longer counts as saved. A reporter must be written as a device is.

The property test found that rows in the same words exchange their ids when sorted, so cloudlets always show those.

**Tests.** `TestEachHouseholdIsSavedOnceHoweverItsSheetsAreNumberedAndSaved`, `TestATimeThatIsSavedAgainInAnotherWayMakesNoNewReport`, `TestTheLatestMappingStands`, `TestNoRowCountsTwiceThatTheFourthReleaseSaved`, `TestAnExportIsKnownHoweverAShellSavedIt`, `TestAnAgencysFileNeedsNoFlagsAndLosesNothing`.

**Cost.** A second import downloads the rows that have marks. A call is saved again if a cell under an unknown name is overwritten.

Reports that 2a105fa saved have no marks, so a call that may be another household's waits for `--twins` (`TestAHouseholdIsNotTakenForOneThatTheFourthReleaseSaved`).

[Later notes](bug-later-note-is-not-imported.md) and [garbled rows](bug-garbled-import-stands-beside-its-rows.md) have their own entries.
