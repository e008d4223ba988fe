# One imported name took a row for each group of cloudlets

**Found by.** A model, while it mended the import.

**How it showed.** 24 phones reported a gas leak at one unlisted school, with no pin. Spread over six cloudlets by an import, they were two events.

**Cause.** A name's reach goes by the sites of its cloudlets, although a relayed report's cloudlet says nothing of its place.

**Fix.** Open.

**Test.** `events.TestOneNameIsOneRowWhereverItsRelayedReportsAreSaved`, marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing was built.
