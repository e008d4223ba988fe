# After a restore, a program that changed its name was always refused

- **Found by** [the outside recorder](../proof-by-an-outsider.md).
- **It showed** as 409 for each decision on a row with news.
- **Cause:** Each author was asked once to read the row again, since nothing named the history that a version counts in.
- **Fix:** Such a row has a `version_of`, so `seen_of` settles it. Without that, a token and machine pass once they have been refused and have read the row again.
- **Cost:** Programs that share a token and a machine and omit `seen_of` are no longer each asked.
- **Test:** `outage.TestAProgramThatChangesItsNameDecidesAfterARestore`, which replaces a marked test of one function.
