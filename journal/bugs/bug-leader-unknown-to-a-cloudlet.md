# A cloudlet that knew only a follower stayed without a link

**Found by.** Torture, seed 92021.

**How it showed.** p004 was away while h0 and h1 were replaced. `crest hubs remove` allowed that, since p004 knew h2. But a new hub led, so p004 logged "a hub answers with a key that is not in hub_keys", and kept its calls for three minutes, until h2 happened to lead.

**Cause.** Only a leader teaches the roster, and only over a link. The lead did not move, since the new leader heard p004 as well as h2 did.

**Fix.** A searching cloudlet answers a strange welcome with a signed challenge: a nonce, and the start of each key that it trusts. The leader passes that to the other hubs. One that is named there, votes, and is in touch with a majority signs the challenge together with its own leader's key. The cloudlet takes that one welcome, and learns the roster over the link.

A removed or shut-out hub gains nothing. A follower names its leader whoever asks, and its word is void after 10 s, or once the cloudlet trusts other keys.

**Designs that were not built.**

- A signed roster can be replayed. A cloudlet that is installed again after `hubs recover` has no roster number, and would take an old roster with the lost hubs in it.
- A handover moves the whole fleet for one cloudlet, and no hub knows which keys that cloudlet trusts.
- A follower cannot answer by itself, since only the leader may spend a link's budget.

**Test.** `hubs.TestACloudletThatKnowsOnlyAFollowerLinksToANewLeader` waited its minute in vain before the fix. `link.TestACloudletTakesAStrangerOnlyOnATrustedHubsFreshWord` tries seven words that must not count. Neither uses TCP or a neighbour, though both datagrams take the way that the welcome took.

**Cost.** With three hubs, 104 bytes up and 105 down above UDP, at most once in 10 s for each address, within the budget. Older releases ignore both datagrams, so a cloudlet that runs one still waits for a hub that it knows to lead.
