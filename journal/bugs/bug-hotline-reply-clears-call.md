# A hotline's reply marked its caller all clear

**Found by.** A model tester of the clients.

**How it showed.** Rows that were "Outbound" under "Call Direction", or "Sent" under "Sent/Received", were saved as the caller's words. So was a row with a place, although `--incoming` gave another code.

**Cause.** Those names were not known as directions, and a coded "Type" beside a place was always taken for the incident's.

**Fix.** The names are known, and with `--incoming` a coded type is the direction unless another column is.

**Test.** `importer.TestAHotlinesReplyIsKnownUnderOtherNamesAndBesideAPlace`.

**Cost.** None.
