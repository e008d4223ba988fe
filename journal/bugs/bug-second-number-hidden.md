# A caller's second number was on no row

**Found by.** A model tester

**How it showed.** A later contact of the form `new / old` changed nothing.

**Cause.** Any number that ended in the row's was taken for the same with a country's code.

**Fix.** The extra digits are at most six.

**Test.** `TestASecondNumberIsOnARow`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
