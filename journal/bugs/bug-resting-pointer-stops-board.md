# A resting pointer stopped the list of calls

**Found by.** A model tester of the calls

**How it showed.** A call was not listed 45 s later.

**Cause.** The hold under the pointer had no time limit.

**Fix.** It ends 10 s after the pointer last moved. The guard on clicks covers the rest.

**Test.** `TestAPointerThatRestsDoesNotStopTheList`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
