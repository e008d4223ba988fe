# Every call that an emergency line passed on had one reporter

**Found by.** A lead from a model tester of the clients.

**How it showed.** Rows with 911 as their phone shared one vote, and one household's all-clear could end another's trouble.

**Cause.** A short number was taken for an extension.

**Fix.** An emergency or service line's number in the phone's column makes no reporter.

**Test.** `importer.TestAnEmergencyLinesNumberIsNoReporter`.

**Cost.** The rows of a real extension 211 each count alone.
