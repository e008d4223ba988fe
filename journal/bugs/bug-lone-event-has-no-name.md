# An event of one report did not hear a denial that gave only its name

- **Found by** the torture, once by chance and twice with `--denials 0.3 --rate 120`.
- **It showed** so: A `Q-` event had 0 disputed where the receipts gave 1. In a regular ranking with room, its own sender's "The fire at Heron Market is out" ended nothing.
- **Cause:** Among 300 reports or more, a name that only one report uses was taken for a stray word. Denials are no evidence, so one without a precise pin matched no event.
- **Fix:** A lone report that is likely to be ranked gives its event its proper names.
- **Tests**, in `test/events`: `TestALoneEventOnDemandHearsADenialOfItsName`, `TestALoneReportBesideACrowdIsEndedByItsName`.
- **Cost:** Those names go down every link. Of six small storms, one lost 0.001 of F1, and one had three more merges an hour.
- **Tried and failed:** Naming every lone event in the catalog lowered F1 by up to 0.004 in five of six small storms, and added up to five merges an hour.
