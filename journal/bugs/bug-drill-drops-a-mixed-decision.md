# A site's decision on a real caller ended with the drill

- **Found by** a model, which left a marked test for it.
- **It showed** for a decision on an actor's row and a victim's at once. By reading, so did any on a row whose first message lacks the words "not a drill", even one that was made after the drill.
- **Cause:** A decision was judged by the one message that it quotes.
- **Fix:** A desk marks a decision on any real row as it is made. A cloudlet that follows a switch marks each that names a report which goes on. An actor's quote is taken off.
- **Cost:** Such a decision's note outlasts the drill's purge.
- **Test:** `TestASitesDecisionOnAnActorAndAVictimOutlastsTheDrill`, in `outage` and `homeward`.
