# "The water came back up" is an all-clear, and "Power from the outage is back" is none

- **Found by** a model tester, with 93 sentences. The second came with [the rules for "out" and "back"](bug-out-and-back-end-troubles.md).
- **Cause:** "Water" is both a service and a hazard, so no rule overrules the network's leaning to good news. And the rule for a hazard that is back takes the noun next to the verb for its subject.
- **Not fixed:** A rule could pass over a noun after "from". But "Water from the flood is back" has the same grammar, and would be left to the network, which takes "the fire is back" for good news. "The water is back up" is said of taps too. Only the trouble that the sender had told of can settle these, or training.
- **Test:** `feature.TestBackIsReadByWhatComesBack`, which is expected to fail, as `returning-water-is-an-all-clear` and `named-trouble-hides-an-all-clear`.
