# After a restart of the leader, `hubs remove` stranded a cloudlet with `--hubs`

- **Found by** a model tester, with `remove_strands_pinned_cloudlet`. It is open, and has no Go test.
- **Steps:** Run a lone hub h0, and p1 with `--hubs` naming only h0. Add h1, and wait for a later complete ranking. `crest hubs remove h0` is refused, and names p1. Stop p1, restart both hubs, and repeat the command. Turn h0 off, start p1 as before, and send it a call.
- **It showed** so: The second command succeeded, and the call reached no hub. Without the hubs' restart, the command is refused again.
- **Cause,** from the code: Only the leader's memory holds a cloudlet's pinned addresses. Without them, `findsAHub` goes by when the cloudlet was last counted, which says nothing of the flag.
