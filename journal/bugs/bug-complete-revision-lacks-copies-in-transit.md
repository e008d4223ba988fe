# A complete revision lacked reports that were on their way home

- **Found by** a model tester, with `complete_revision_lacks_copies_in_transit`.
- **It showed** so: While 400 carried reports went back to a replaced disk, revisions were complete with 105 to 309 of them.
- **Cause:** Revisions left reports to their first cloudlet as if it had always had them. Copies that are passed home lie beyond the cuts of earlier epochs.
- **Fix:** `Custody.BackIn` is the epoch of their arrival. Revisions of earlier epochs count them at their carrier, and are partial.
- **Test:** `ledger_test.TestRevisionsKeepCountingCopiesThatCameHomeLater`.
- **Cost:** Those epochs stay partial for good.
