# A restore from a drill's backup gave the storm's events new IDs

- **Found by** the design's author, and listed as open.
- **It showed** so: The storm's 18 events went from between E-33 and E-54 to between E-128 and E-145.
- **Cause:** The witness's trace remembers the events. It was thrown away here, since the fact of a restore lies in the ended operation's record, where a purge of the storm would miss their names.
- **Fix:** The trace names its operation. Its events go into the fact that begins the storm again, which lies in the storm's own file, and are left out when that fact is copied to the next. A purge deletes the trace by that name too, where it guessed from the lack of a ranking.
- **Test:** `outage.TestFromADrillToAStorm`. On real processes, all 18 IDs came back, and no hub's file had anything of the purged drill.
- **Still lost:** The storm's rulings and decisions, as after any restore from before them.
