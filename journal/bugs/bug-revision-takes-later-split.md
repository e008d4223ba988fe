# A revision went by a split that was ruled later

**Found by** a model tester, with `revision_takes_later_split`. Its leader fell out, or showed as two halves.

**Cause.** A past epoch is offered later events as faded ones, here with the shape of one half each. Only missed epochs joined those again.

**Fix.** `learn.Unsplit` does that for revisions, by the same code.

**A wrong start** wrote the joining a second time, in the catalog, before `Obey` was seen to have it.

**Test.** `TestARevisionIgnoresALaterSplit`.
