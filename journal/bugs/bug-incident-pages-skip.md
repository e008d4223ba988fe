# A ranking between two pages hid live incidents

**Found by.** A model tester, with `readers/incident_pages_skip`.

**How it showed.** The pages held 5 of 20 open incidents.

**Cause.** The list goes by the last epoch that ranked each incident, so a ranking moved all live ones ahead of `next`. A pin did the same.

**Fix.** `next` says how the incidents stood at the first page, and later pages keep that order. An incident whose place then is unknown comes last.

**Test.** `api.TestPagesHoldEveryIncidentWhateverComesBetweenThem`.

**Cost.** A later page reads one ranking. An incident that is pinned, unpinned or ranked anew meanwhile can come twice. A `next` from before the upgrade gets 400.
