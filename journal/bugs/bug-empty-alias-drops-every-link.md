# An alias of one zero byte made every cloudlet drop its link

**Found by.** A model tester, with `readers/empty_alias_drops_every_link`.

**How it showed.** After one accepted `add-place`, links dropped 157 times in a minute, and rankings counted two of four cloudlets.

**Cause.** The hub checked a name as it was given, and then wrote its zero bytes as spaces. Cloudlets checked what was written, and refused the whole gazetteer.

**Fix.** A gazetteer leaves out a name that would be written blank, which also heals a ledger that holds one. The API refuses such a ruling. The ledger's own check is unchanged, since old logs must replay as they did.

**Tests.** `rules.TestCloudletsTakeTheGazetteerOfAnyValidRulingsAndPlaces`, `api.TestRequestsAsProgramsWriteThem`.

**Cost.** One more pass over each name when a gazetteer is built.
