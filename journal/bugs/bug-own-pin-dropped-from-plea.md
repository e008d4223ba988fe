# A plea lost its own pin

A model tester found it with `pleas/own_pin_dropped_from_plea`. After eight reports from one fix, the next plea had no position.

**Cause.** The search for default points counted reports, not senders.

**Fix.** A point that only one sender uses is no default, unless that sender gives several addresses or a place that belies it.

**Test.** `TestOnePhonesOwnFixIsNoPlaceholder`.
