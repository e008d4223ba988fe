# Three lost packets silenced a leader for 25 s

- **Found by** the simulator, with seed 101190 at e36c43cb.
- **It shows so:** The leader sent its four cloudlets nothing from 11 s before a cut until 14 s after it, and the ranking took 15.6 s. The only fault was a follower that crashed several times.
- **Cause:** Prints in a replay showed it. The links lose 2% of their packets, and three of them lost one at about the same time. The leader took that for congestion of its own line, whose rate nobody had declared, and set that to 4.5 KB a second.
  Its traffic to the other hubs waits for nothing, but is counted on that line. With a declared rate it is counted at that, and otherwise at the fallen one. Up to 47 KB a second went out around the follower's restarts, and the links' wait grew to 11 s. The rate doubles every 5 s, but a wait that has built up is not shortened.
- **Wrong guess:** that the links ran through the follower.
- **Open.** It is only a delay, and was found too late to test a fix. None was tried. `Exit.Count` could leave out that traffic on a line without a declared rate, but that needs measuring on a line that really is full. By the code, a hub whose rate is declared is spared. The seed was not run so.
- **Test:** `share.TestOtherTrafficSilencesNoFlowOnALineOfUnknownRate`, marked `chance-losses-silence-a-leader`.
