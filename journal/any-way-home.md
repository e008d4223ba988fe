# Any way to the leader

## The problem

A cloudlet that reached only a follower was never counted, and its calls never showed. Moving the lead cannot help when no hub hears everyone. And a cloudlet with a dead uplink stayed silent beside a neighbour whose uplink worked.

## Through a follower

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who holds the connection? | The leader. The follower passes sealed datagrams | The follower, which would pass messages | One budget, one lane and one set of keys stay as they were. |
| Between the hubs | A stream on their own port | UDP to the leader's link port | Only the first is known to be open, and it is authenticated. A stream can deliver late, so a frame that is a second stale is dropped: its bytes were charged to an earlier window. |
| Which hellos? | From the third of a search, and 2 s after a change of leader | All | All would triple the welcomes of every search, and send one cloudlet in 25 the long way for a single loss. |
| The way back | The leader sends a sealed invitation where it hears a visit | A new handshake | Visits come just before the cut, and a new connection voids a cloudlet's answers. |

With a third of 12 real cloudlets on the follower's network alone, none is now missing, and their four calls show.

Forwarding hides a leader's dead uplink, so the lead would have stayed there. A forwarded cloudlet therefore still counts as one that the leader does not hear, once it has tried the leader for 12 s.

## Through a neighbour

The sketch was a NAT at the neighbour too. But then the hub would not know whose uplink its replies cross, and could not keep that one's budget. So a guest's datagram travels inside its host's sealed packet, for 21 bytes.
That names the host to the hub, and nothing else had to learn of guests: a host on TCP, behind a follower or itself a guest just works.

Neighbours are listed, not discovered. A cloudlet that answered any broadcast would need a way to tell members from strangers while no hub can be asked, and clusters on one machine would find each other. A list of addresses needs no secret, and its index is the guest's name on the wire.

## What is left

A cloudlet on TCP is not forwarded. A guest whose own uplink comes back to a follower alone stays a guest. A guest for which its host has no budget is listed as late or unreachable, not as `budget`.

## TCP through a follower

A follower's kernel sends acknowledgements and resends that the leader's budget cannot see. Plain forwarding (e0e34817) brought 15,830 bytes down on a budget of 12,000.

| Option | Outcome |
|---|---|
| Charge a fixed extra for each frame | Not built. No constant bounds resends, or the acknowledgements of a photo on its way up. |
| Have the follower report its kernel's bytes | Not enough alone: if the hubs are cut apart, the follower goes on sending. |
| Report them, and send only on credit from the leader's margin | Chosen. The follower resets the connection when a third of the margin is unconfirmed. |

All counts in a note run from the connection's start, so the tunnel may drop any note. If the last never comes, the leader charges all the credit.
A cloudlet on TCP calls the hubs one by one. Forwarding its first hello would link it through a follower two times in three though it can reach the leader, and nothing would move it. So a follower waits for the second, and a cloudlet that has reached any hub calls again after 2.4 s, where it used to wait 11 s or more. The link is up after about 13 s.

`TestTheLeadGoesToTheHubThatAllCloudletsOnTCPReach` then failed: it took a complete ranking as proof that the lead had moved, and a follower now serves the cloudlet first. The lead moves only if the forwarding hub hears more cloudlets, as with UDP. The test was replaced by one that allows either way, and then leaves each cloudlet a different hub, which no placement of the leader could serve.
The same run showed that a follower forwarded by TCP from the second hello, but claimed to hear the cloudlet only from the third.
Claiming it as soon as one on UDP then moved the lead to a hub that was no better in five runs of eight, since that hub still counted the other cloudlet's first search. So a claim by TCP waits 30 s.
