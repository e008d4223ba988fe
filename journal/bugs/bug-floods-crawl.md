# A flood's calls came at a fifth of their share

**Found by.** Tortures at 200 reports a second and more ended with up to 3,600 calls waiting on each link of 12,000 bytes, and were stopped before those had come.

**Nothing stalled.** The line shrank by five calls in each epoch of 5 s. The torture's phones write so often that they count as floods, and floods get a twelfth of the budget: 1,000 bytes.
Five calls for 1,000 bytes is 200 each, where a compressed call takes about 40. A call centre that relays pleas under one name is such a flood too.

**Two causes.** A call left as soon as the bucket held one packet's overhead, so each had a packet of its own, which was charged 150 bytes. And it was charged its size before compression.

**Fix.** Floods fill a batch, and then pay its real bytes. The debt keeps the next batch back, so the share is the same.

| `torture --faults loss --for 40s` | Before: calls waiting, and seconds until the verdict | After |
|---|---|---|
| Seed 5 | 625, 111 | 483, 37 |
| Seed 5, with all four runs at once | 576, 116 | 679, 40 |
| Seed 6, likewise | 925, 115 | 982, 55 |

About 10 s of each are the judging. Of the four runs at once, at a load of 140, one before and both after had a ranking at 6.2 s of the 5 allowed. Their logs show learning that ended 3 to 4.5 s late, and one commit of 2 s. That was not traced further.

**Not changed.** Other calls are held to half a batch a second, which is 2,500 of those 12,000 bytes. That binds only in short epochs, where the ranking needs the rest.
At 250 reports a second, a small link still gets calls faster than its share carries them. The torture's deadline allows for that, and was right.

**Test.** `alarm.TestAFloodSpendsItsShareOnCallsAndNoMore`, in virtual time.
