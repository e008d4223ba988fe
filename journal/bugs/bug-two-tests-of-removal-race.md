# Two tests of removing a hub raced with it

**Found by** a full run of the tests. In both, crest was right.

- `TestALaterLeaderDoesNotRemoveTheOnlyHubThatACloudletDials` asked a fraction of a second after an election, and was refused because the other hub was not yet known to be caught up. It now asks again after that refusal alone. No attempt may succeed, and the last must name the cloudlet.
- `TestTheDecisionsOfARemovedHubComeHome` read the removed hub's own board after starting it again, which works only until the hub hears of its removal. It now reads that before the hub is stopped.
  In the next run the decision came home, though no code had changed. So the bug does not show in every run, and its mark is now `Sometimes`. Why it came home is not traced.
