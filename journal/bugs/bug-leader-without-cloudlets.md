# A leader that had lost the cloudlets kept the lead

- **Found by** a model tester of the hubs.
- **It showed** so: Every ranking was empty and no call arrived, while the cloudlets reached both followers.
- **Cause:** Raft knows only of the links between hubs.
- **Fix:** Every hub's port notes whom it hears. The leader hands over to a follower that hears more cloudlets, once it has heard one send eight hellos
  that the leader missed. A leader
  with no link at all gives the next hub a turn after 30 s, doubling to 4 minutes, which covers TCP and lost replies. It stops speaking before Raft's transfer,
  which ignores the lease, and ends its term even if the transfer fails. The gate refuses a transfer to a hub that may not vote, since that skips the pre-vote.
- **Tests:** `TestHubs`, "a leader that no cloudlet reaches hands over" and "... that one cloudlet does not reach ...";
  `hub.TestTheLeadGoesOnlyToAHubThatHearsMore`; `consensus.TestALeaderHandsOverEvenIfItsChoiceIsGone`.
- **Cost:** An election every 4 minutes at each hub while no cloudlet is up. A leader that has lost only some cloudlets on TCP keeps the lead, since no follower
  hears them.
- **Tried or rejected:** Counting working links alone: one cloudlet that can send but not receive would move the lead round for ever.
  Counting 8 s of search: one cloudlet whose link came and went, with 40% loss, moved the lead twice in 130 s.
  Eight missed hellos alone: while a link lasts, the leader is sent only its few probes, so a minority must have lost their links. A link that had just ended
  also counted as never heard, and moved the lead in four runs of five. With both mended, six runs of 140 s with deaf and flapping cloudlets moved nothing.
