# A hotline's message passed for the caller's if its direction had other words

**Found by.** A model tester of the clients.

**How it showed.** Rows with "Outgoing call" or "outbound-auto-reply" under "Direction", or "Sent" under "SMS Type", were saved, and marked trapped callers all clear.

**Cause.** The whole cell had to be on a list, and any other word passed as incoming.

**Fix.** A direction's column is searched for such a word, and has more names. An unknown word under a message's "Direction" is treated as a code, so the file is refused until `--incoming` settles it.

**Test.** `importer.TestADirectionInWordsKeepsTheHotlinesMessageOut`.

**Cost.** A file with senders, no places and a "Direction" such as "uphill" needs `--incoming any`.
