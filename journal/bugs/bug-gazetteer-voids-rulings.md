# A new gazetteer voided a split or an alias

**Found by** a model tester, with `events/gazetteer_voids_rulings`. The ruling was still listed as in force.

**Cause.** Events' names were read again by the new words, but not the names in orders.

**Fix.** `rereadOrders` reads those again too.

**Test.** `test/rulings/words_test.go`.
