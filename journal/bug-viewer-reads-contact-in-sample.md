# A viewer reads a contact in an event's sample text

**Found by.** The model tester `clients4`.

**How it showed.** A contact of "Telegram" and a handle, repeated in the text, was taken out of the call but not out of the event's page.

**Cause.** A sample text comes to the hub without its report's contact, so redaction has nothing to look for.

**Fix.** Open.

**Test.** `outage.TestAViewerReadsNoContactInASampleText`, marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing was built.
