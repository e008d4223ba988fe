# A renewed copy without a reporter counts twice

- **Found by** a model tester, with `renewed_anonymous_copies_count_twice`. It came with "Renew half-faded copies, and record three attempts on closings".
- **Steps:** Use a window of 12 epochs, and cut p0 and p1 off. Save nine reports without a `reporter` at p0, and import its export at p1. Give p1 its link back seven epochs later.
- **It showed** so: The fire had 18 reporters for five epochs. With reporters, or before that change, it had nine.
- **Cause:** `makeReady` saves a half-faded copy again while its first entry is still in the window. The new entry replaces the first only if they have a reporter.
- **Test:** `carrier.TestACopyWithoutAReporterIsNeverTwiceInTheWindow`.
- **Fix:** Such a copy is renewed only once it has left the window.
