# A stranger's bare address can fill the one call of a shared `reporter`

- **Found by** a model tester, with [bug-stranger-fills-a-sole-row.md](bug-stranger-fills-a-sole-row.md).
- **It showed** so: Under one API `reporter`, "When does the bus leave" and then "5 Oak Street" gave that address to another's call.
- **Cause:** A bare address goes on from the last message, which counted as the caller's unless it had a hazard, a place or a contact.
- **Fix, in part:** A remark that tells of no trouble now counts as a stranger's too, unless it denies something. The address then heads a row that follows the call.
- **Still open** after a denial, or words that could be a caller's. **No fix is possible:** a caller may herself write a plea, "There is no bus" and "5 Oak Street". Her three reports are then the same, byte for byte, as when a stranger wrote the last two.
  [Her address](bug-false-all-clear-on-a-call.md) must reach her row, and the stranger's must not, so any rule is wrong for one of them. Only a `reporter` for each person ends it.
- **Tests:** `alarm.TestABareAddressGoesOnFromTheLastMessage`, whose last case is marked as expected to fail.
- **Cost:** A caller who writes "my battery is low" and then an address has two rows.
