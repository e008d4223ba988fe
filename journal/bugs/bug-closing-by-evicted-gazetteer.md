# A closing took another event's reports after two new places

**Found by** a model tester, with `events/closing_by_evicted_gazetteer`. With two `add-place` rulings in its epoch, closing 5 reports closed 105.

**Cause.** A cloudlet keeps two vocabularies. After two changes it read the past by words that the catalog had never learnt.

**Fix.** The hub lends the way back to the needed vocabulary along with its question (`rounds/loans.go`). It costs those bytes, and only then.

**Test.** the property test in `internal/lab/sim/loans_test.go`.
