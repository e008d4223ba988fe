# 12 1/2 Elm St is drawn on 12 Elm St

**Found by** a model tester, with `half_number_ignored`. The call keeps its words, but its place and position are those of 12 Elm St.

**Cause.** The address loses its fraction before the hub looks it up. No fix was tried.

**Open.** `streets.TestACallIsNotPutOnAHouseThatOnlyPartOfItNames` has the mark `half-number-ignored`.
