# Harmless remarks open calls

**Found by.** A model tester.

**How it showed.** "A trickle came out, brown", after a report of no water, opened a life-safety call. It gave three more examples from about 300 follow-ups.

**Cause.** Not traced. Each text is read alone, and doubt makes a call.

**Fix.** None was tried. A false call costs a commander a row, and a missed one may cost a life.

**Test.** `feature.TestAHarmlessRemarkIsNoCall`, which is expected to fail.

**Cost.** None.
