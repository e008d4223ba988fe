# An ended operation served a hidden photo, and a paused download hung it

**Found by.** A model tester of the feeds.

**How it showed.**

- An ended operation's photo could not be hidden. If it was sent again and hidden in the running operation, viewers still got it from the ended one.
- One paused download stopped a purge at that hub, and then hung every reader of an ended operation.
- `?kind=fire` on an ended operation's ranking panicked. During a drill, an ended real operation's replies had `Crest-Exercise: true`.

**Cause.** The ended operation's API went by its own ledger's hidings. A request held a read lock while it wrote to its client. The API had no way to rank on demand, and did not check. The running operation's API set the header first.

**Fix.** Hidings are kept in the running ledger, and an ended one takes them in before each request. `POST /v1/operations/NAME/photos/ID/hide` commits there. Readers are counted and hold no lock. A purge cuts them off, and so do two minutes without progress. The other two are a refusal and a reset header.

**Tests.** `outage.TestAnEndedOperationHidesPhotosAndIsNoExercise`, `operations.TestAStoppedReaderHoldsUpNeitherOthersNorAPurge`.

**Cost.** A hub may have several ended operations in memory while each is being downloaded. A purge breaks off the downloads of all ended operations, with an error that the reader sees.
