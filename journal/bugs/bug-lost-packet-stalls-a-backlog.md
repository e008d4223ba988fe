# One lost packet stalled a backlog of calls for five seconds

- **Found by** `TestABacklogDrainsAtTheRateOfItsLink`, which went from 24.2 to 31.2 s, against its limit of 25, after a change that moved a few calls in the line. The payload was the same, so only the seeded losses fell elsewhere. Three of eight other seeds already failed.
- **Cause:** A backlog waits for the hub's confirmation. A cloudlet may hold back an acknowledgement for 4 s, so the hub resent a lost confirmation only after that. A frame's lost last piece cost a timeout in the same way.
- **Wrong guess:** That the last piece was the main cause. Probing for it gained on the lucky seeds, and left the long stalls.

3,000 calls at 64 kbps, 600 ms and 2% loss, in virtual time, on seeds 1 to 8:

| | Median, s | Worst, s | Over 25 s |
|---|---|---|---|
| Before | 24.4 | 32.7 | 3 |
| With the calls in the new order | 25.6 | 33.3 | 5 |
| And a bare probe after a frame's last piece | 24.5 | 31.1 | 3 |
| Or a backlog's confirmations sent as urgent | 24.4 | 25.6 | 3 |
| Both | 20.3 | 25.9 | 1 |

- **Cost:** Up to 3% more bytes while a backlog drains. Frames of under 1,000 bytes are confirmed as before.
- The test is unchanged.
