# A leader that paused for a second at the cut cost up to 12 s

- **Found by** a model that counted needless elections, with hubs 600 ms apart in virtual time. After a pause of 0.9 s, a ranking came 11.9 s late. After a death it comes in 3.7.
- **Cause:** This is as traced after [pre-votes came earlier](../a-quicker-election.md), when a pause of 1.1 s took 7.6 s. The successor had won its pre-vote and begun a term. The leader woke, and its heartbeat reached the voter before the request did, so the vote was refused. The leader then stood down for the later term. Raft asks for a vote once, and each fruitless term doubles the wait.
- **Fix:** A voter that has granted a pre-vote takes nothing from the old leader, from when the candidate stands until its request is overdue. A candidate also repeats a request that was refused only for the leader's sake. The worst of 42 pauses of 0.8 to 2.2 s is now 4.4 s.
- **Test:** `consensus.TestAVoterThatHasBackedACandidateDoesNotGoBackToALeaderThatWakes`.
- **Left:** Away from the cut, a far voter has given up before it is asked, and makes no such pledge. The repeated request still helps there.
