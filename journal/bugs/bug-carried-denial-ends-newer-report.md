# A carried denial ended its sender's newer report

**Found by** a model tester, with `carried_denial_ends_newer_report`. A fire went from 8 reporters to none.

**Cause.** The tally ordered a sender's messages by seq, and a carried one enters the log last.

**Fix.** A vote keeps its report's `Precedes`. A sender's messages are judged in the order of their first saves. Ages still go by the log.

**Test.** `TestDenialsEndWhatWasSaidBeforeThemWheneverTheyArrive`.

**Cost.** 16 bytes for each ballot in memory. On a link, one byte for a correction or forward, and about three for a late vote.

**Not done.** A report from a cloudlet that never had the hubs' time is still ordered by its import.
