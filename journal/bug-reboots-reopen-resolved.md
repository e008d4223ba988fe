# Reports of a boot that never heard a hub count after a `resolve`

**Found by.** The model tester `core`.

**How it showed.** A cut-off cloudlet saved 8 reports, the event was resolved, and the cloudlet rebooted again before it was linked. The 8 brought the event back.

**Cause.** Such a boot has only its uptime, so nothing places its reports before or after the ruling.

**Fix.** None. The same records arise if the 8 people wrote after the ruling, and closing them would hide a new need. In doubt a vote stands, and a second `resolve` closes them.

**Test.** `store.TestARulingsCutCoversTheReportsOfABootThatHeardNoHub`, marked as a known bug. No outcome is right for both histories.

**Cost.** Nothing.

**Tried and failed.** The machine's wall clock was not used: it is often years off, and decides nothing elsewhere.
