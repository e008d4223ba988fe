# A new fleet's first ranking came 71 s late

- **Found by** a run of a region at full size, on several machines. The first question to each of 2,000 cloudlets had 12.4 KB, which is two minutes of the hub's line. With 5,000 it had 28.3 KB.
- **Cause:** A cloudlet is set up with the rules but for the districts, so it already has every site. But the lead of the learning cut depends on the districts, and is part of the frame. So the cloudlet's first frame differed from the hub's in one number. The hub did not know its digest, and sent the whole frame. On one machine all nodes share one file of rules, so no local run or simulation showed it.
- **A wrong guess:** that a cloudlet has to be sent the sites, and that a quiet one could do with its own. It cannot: a pin is judged by its distance from all of them.
- **Fix:** The hub also knows each frame as a cloudlet is set up with it, and sends only the difference. It never forgets the first rules' frames, since a cloudlet may be switched on days later.
- **Gain:** At full size on real machines, the first questions took 96 KB in place of 25 MB, and the first ranking was on time.
- **Test:** `rounds.TestACloudletThatWasSetUpWithoutDistrictsIsNotSentTheFleetsSites`.
- **Left:** A fleet that is enrolled one by one must still be told of those that came after it.
