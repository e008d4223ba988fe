# One call took a second team without a word

- **Found by** a model tester, on a shift by the API.
- **It showed** as 200 for `POST /v1/calls/C-p0-2` with "Boat 5", while Boat 3 had another call from that house.
- **Cause:** Only decisions on several calls looked for other teams. The single one was left alone on purpose, since dispatch systems set owners by it.
- **Fix:** It makes the same check, on the same state of the index, and takes `despite`. A team may still replace the call's own owner, and naming that owner again is never refused.
- **Test:** `api.TestOneCallGetsNoSecondTeamWithoutAWarning`.
- **Cost:** A program that gives one place two teams now gets 409 with their names, and must send `despite`. A new owner reads the scenes, which takes a second for the first reader of 50,000 open calls.
- **No fix is possible** across a cut, where neither side can know of the other's team. Live shows both afterwards.
