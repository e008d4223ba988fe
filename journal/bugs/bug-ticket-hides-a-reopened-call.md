# A program's ticket number made a reopened call look taken

**Found by** a model tester of the clients, at e18de01c.

**How it showed.** Boat 3's call was closed, and its caller wrote again. A dispatch program got the push, and wrote back only `{"ticket": "CAD-17"}`. The scene left `show=reopened`, counted as Boat 3's again, and stopped sounding the alarm. Her corrected address was then never pushed.

**Cause.** `returnOf` took the last decision that was more than a note for a commander's answer to the reopening. The rest of the code already knew that a ticket without `seen` is no reading.

**Fix.** It passes over those too. A crew's report still counts, since that team is at work. It costs nothing.

**Test.** `TestACallIsListedAsReopenedUntilACommanderHasReadIt`.
