# A ranking on demand showed an event that was marked false

**Found by** a model tester, with `asking_shows_false_event`.

**Steps.** Use three cloudlets and a long window.

1. Save 30 reports of a fire at p0, and mark it false.
2. Save two more at p1, and cut p0's link.
3. Ask for `/v1/rankings/latest?kind=fire`.

**How it showed.** The answer ranked the fire with two reporters, while the regular ranking kept it out. It stays out with the link up, and at 2a105fa.

**Cause,** from reading the code. `step.Ask` clears `Absent`, so `lacksWitnessOf` is false, and the new reporters have nobody to outnumber.

**Fix.** A ranking on demand knows which cloudlets are missing or cannot answer, and judges closed events as the regular ranking does.

**Test.** `rulings.TestOnlyALargerCrowdLiftsAMarkFalse`.

**Cost.** None.
