# A revision that went ahead forgot a cloudlet on a full link

- **Found by** the torture, seed 92001 with `--apart --districts --rate 40`, as `revised`. A cloudlet was back 17 s after an epoch had ended, and no revision of that epoch ever counted it.
- **Cause:** A job stays open while a cloudlet waits for room on its link. But a revision may go ahead with others, and the job that followed it was open only for the usual 30 s, which had passed.
- **Fix:** Going ahead keeps the job open too, and the next job inherits that.
- **Test:** `rounds.TestARevisionThatGoesAheadWithoutAFullLinkStaysOpenForIt`, which failed first.
- **Cost:** Such an epoch's answers stay in the leader's memory for up to 48 epochs, if another cloudlet is dead.

Seed 47009 at the full rate, before the fix, left two epochs so. Its `counted` violations were only a delay: the torture read its last ranking 3.5 minutes after the faults had stopped, and the hubs' logs show revisions of those epochs until 6.5 minutes.
