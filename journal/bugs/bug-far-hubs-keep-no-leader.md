# Hubs that are a second apart keep no leader

- **Found by** a model's measurements of [hubs that are far apart](../hubs-far-apart.md). The manual allows 600 ms.
- **It shows** so: Beyond a round trip of about 700 ms the lease lapses, and at 1 s no leader lasts.
- **Cause:** A lease runs from the sending of a request, and must end before a follower gives up on its leader. That is after 1 s.
- **An attempt:** "Try a longer timeout for far hubs" made it 2 s. Raft then kept its leader at 1.2 s, and the package's other tests passed. It was not run on whole hubs.
- **Why it was reverted:** It only moves the limit, and every cluster pays. A change of leader took 2.1 s in place of 1.1, in three runs each. After the 7 s that a hung disk gets, that leaves under 1 s of the 10 s in which a ranking is promised. A timeout that follows the distance has not been tried.
- **Test:** `consensus.TestALeaderLastsBetweenHubsOverASecondApart`, marked `far-hubs-keep-no-leader`.
- **Fixed since:** see [the design](../hubs-far-apart.md#over-a-second-apart).
