# An import exited with 0 at a cloudlet that had just been retired

- **Found by** a model tester.
- **It showed** so: the rows were saved, and never counted.
- **Cause:** The cloudlet was told only at the epoch's end, and one that had never reached a hub got only a note.
- **Fix:** A retirement is answered once the leader has told the cloudlet, or cannot within 10 s. An import at a cloudlet that has never reached a hub exits with 1.
- **Tests:** `outage.TestAnImportJustAfterARetirementFails`.
- **Cost:** `crest retire` takes a round trip longer, and up to 11 s if the cloudlet is silent.
