# A forwarder counted as new, and lifted a `resolve`

**Found by.** A model tester of the core. It is what the fix of bug-earlier-reporters-forgotten.md left.

**How it showed.** Four people reported a fire, one by a forward. It was resolved while their cloudlet was cut off. When they repeated themselves, it came back as reported by new people.

**Cause.** The trail kept a forward's voice, which is the hash of its text, and closings go by the device.

**Fix.** The trail keeps the device.

**Test.** `rulings.TestNorAreThoseWhoForwardedAMessage`.

**Cost.** None.
