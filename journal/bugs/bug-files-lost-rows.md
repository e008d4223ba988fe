# Imports took rows for headers, and left out repeated groups

**Found by** a model tester: `files/ticked_row_taken_for_header`, `files/joined_header_taken_for_row`, `files/stray_quote_swallows_rows`, `files/kobo_repeat_sheet_left_out`, `files/kobo_repeat_wrong_household`.

**How it showed.** A row of ticks became the header, and a second header became a row. Two stray quotes joined three households. A household in a Kobo group was left out, or drawn on its neighbour.

**Cause.** A header was known only by repeating names, and a closing quote was always believed. Repeated groups had no rows of their own.

**Fix.** A second header must keep the first one's fields, or have names where the row above has numbers. Lines that each have the header's cells and shape are rows. A member of a group with its own place is a row (`table/repeats.go`). A plea in a part that gives no rows refuses the file (`table/unread.go`). Believing any two lines with the right count of tabs was a wrong guess, which `TestWhatEncodingCSVWritesComesBack` caught.

**Tests.** `TestAnAgencysFileNeedsNoFlagsAndLosesNothing`, `TestNoSheetOrListKeepsAPleaUnread`.

**Cost.** A submission and each of its households count as a reporter. A sheet of instructions that reads as a plea needs `--sheet`.
