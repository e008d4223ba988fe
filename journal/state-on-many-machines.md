# The state case, and power cuts, on separate machines

## The questions

1. **What is the state case's delay on real processes?** On 32 cores, 1,000 cloudlets all work in the same second after a cut, so [their delay measures the queue for the cores](../docs/benchmark.md#on-several-machines).
   Virtual time has no CPU at all, and so cannot say whether a hub of 4 cores learns 64 districts in time. Only more machines can give each hub its own 4 cores, and the cloudlets enough.
   The smallest cluster for that is three hubs of 4 cores, and ten machines of 8 cores with 100 cloudlets each.
2. **Do the new formats keep every receipt, ranking and decision through real power cuts?** A killed process keeps what it had not synced, and the one test that drops unsynced writes covers a lone cloudlet.
   That needs a machine for each node that loses power apart: three hubs, five cloudlets and a client.
3. **Are the two promises that power cuts broke kept now?** The lost moves and the photo's 404 each have a likely cause and a fix, but only simulated cuts have tried those. It takes the same nine machines.
4. **Do revisions in one exchange bring the failover to 8 s, and the leader's CPU to 60 s? Does every district's ranking equal an independent count there?** It takes the same 13.
5. **Do the fixes to second counts and to the leader's CPU hold there, on a new seed?** Virtual time has been wrong about this case twice. It takes the same 13.
6. **Does a second, small Learn before the cut remove the second counts there, and where does a failover's time go on 4 cores?** Virtual time has no CPU. It takes the same 13.
7. **What is the delay on the finished code, with every ranking checked?** The waits and the failover have changed since. It takes the same 13.
8. **Do a hub's summary, and the quieter Raft, outlast real power cuts?** No killed process loses a file that it had not synced. It takes the nine.

## The state's peak, three times

Each run was `crest-bench generate --case state` with true five-minute epochs, 64 districts and [`host --cluster`](../docs/benchmark.md#on-several-machines), on those 13 machines. The leader was killed at the third cut.
Links and lines were emulated on each machine. The machines' speeds vary, and their traffic is tunnelled. Seconds are until the first ranking, and in brackets until one had every healthy cloudlet.

| Commit, seed, share failing | From cold | Second epoch | Leader killed | Fourth | Leader's CPU an epoch; memory | Checked |
|---|---|---|---|---|---|---|
| 372fd912, 86101, 5% | 13.6 (56) | 19.4 | stopped | | | no |
| 03118442, 86102, 5% | 31.7 (56) | 4.0 | 10.3 (42) | 4.3 | 255 s; 1.6 GB | 18 rankings and 1,088 of districts, over 1.67 million reports: no violation |
| a80dd9bd, 86103, 10% | 2.6 | 3.5 | 8.0 (60) | | 241 s; 1.3 GB | 20 and 1,216, over 1.25 million: none differed |

- **The first run found that the lead went round the hubs** every three minutes. Among 1,000 cloudlets, some follower always hears one more. No smaller fleet had shown it. [catalog-down.md](catalog-down.md) has the fix.
- **The second found that `Learn` began again** whenever a cloudlet called on a new link while the draft catalog went down. Virtual time had given 3.5 s for that cold start.
- **The leader's CPU is four times the goal of 60 s.** In a profile of 233 s of the second run, `Grow` under revisions took 36%, the collector 17%, the gallery 4%, calls 4% and `Learn` 2%. Each straggler brought a revision that grouped the whole sample again.
  The guess had been calls and `Learn`. Sparing light latecomers that work left the total as it was in the third run, which had twice the failures and 12 revisions in one epoch. It was not profiled. A follower takes 35 s.
- **A failover is the worst gap.** The first ranking comes in 8 to 10 s, but the few healthy cloudlets that it lacks wait for a revision, which takes four exchanges and starts again at each new failure.
- **The third run has one violation, of the benchmark's own,** so by its rule those figures do not count. The killed leader restarts 150 s after the last cut, and `host` asked it for its steps in that same second, before it listened. End such a run with an epoch that kills nobody.
- **Districts were compared with `crest rank`,** which shares the step's code. Only [the torture](../docs/simulator.md#the-torture) counts them independently, on nine cloudlets.
- The third run's links carried 36 KB a cloudlet and epoch, with calls. The fullest terminal used 22% of its budget.

The three runs and their set-up took 92 core-hours.

## Twice more, with revisions in one exchange

The set-up was the same, with a tenth failing. Seconds are until a ranking had every healthy cloudlet. Neither run had a violation, and [the independent count](independent-count.md) agreed with 3,403 and 3,338 rankings, the districts' included.

| Commit, seed | From cold | Second epoch | Leader killed | Leader's CPU, median and worst |
|---|---|---|---|---|
| cfccd3b9, with a profiler, 93101 | 16.7 | 12.0 | 10.4 | 228, 381 s |
| b6344e5e, 93102 | 4.5 | 10.6 | 9.6 | 165, 234 s |

- **A failover fell from 60 s to 10,** and a latecomer's revision takes 0.3 s.
- **The worst gap is now a second count.** Half of the fleet is heard within about 1 s in every epoch. Seed 86103 had needed none, so its 3 s were luck. The first guess was that one slow link held up the rest.
  Between the runs, the hub came to ask the slowest links first, and no longer halved its line for ordinary losses. Virtual time then gave 5 to 6 s for the first seed. The second run's slow epoch was not traced.
  A lead of two minutes makes a new top event before the cut common, so a second, small Learn just before the cut is the next thing to try.
- **The leader's CPU has no one cause now.** Of 152 s in the first run's profile, the step took 26, the gallery 23 without a single photo, the collector 17, calls 16 and sending 10. The gallery's was fixed before the second.

These runs and the second power cuts took 74 core-hours.

## Twice more, with a second Learn

| Commit, seed | From cold | Second epoch | Leader killed | Leader's CPU | Checked |
|---|---|---|---|---|---|
| dc5e6fb7, with a profiler, 94101; first rankings, by the hubs' logs | 4.3 | 3.0 | 7.3 | 123 s in one epoch | no |
| 4ed82dc9, 94102; until every healthy cloudlet | 1.6 | 2.2 | 9.2, the first at 6.8 | 130 s, worst 183; 1.5 GB | 50 rankings and 3,136 of districts, also by the independent count: no violation |

- **No epoch needed a second count.** The first run committed [a second Learn](second-learn.md) 25 s before both cuts. The second run committed none, so its seed may have been as lucky as 86103. Only virtual time has compared one seed with and without.
- **The first run's cold epoch waited 4 s for dead cloudlets,** although the last answer came at 1.2 s. That wait was removed before the second.
- **A failover still misses 8 s.** Half of the fleet is heard by 2.8 s, the hub gives up on the rest at 6.6, and 20 healthy cloudlets then take four revisions.
- **The leader's CPU is twice its goal, and flat.** In the profile, steps took 17%, the collector 10%, the scheduler 8%, sending 8% and calls 6%.

**One machine would have done.** The same commit and seed then ran as 1,000 processes on 32 shared cores, with the leader killed at the second cut. Rankings took 1.6, 9.0 and 1.8 s, and all 43 passed every check, `crest verify` included.
The leader took 92 and 132 CPU-s. Processes queued for cores 6% to 12% of the time. So the first question's premise, that one machine measures only its own queue, came from short epochs, and is wrong for true ones on this code.

These runs and the third power cuts took 73 core-hours.

## Power cuts

Commit 870f0120 ran on nine machines, with 10 s epochs, four districts, a round trip of 600 ms, 2% loss and an MTU of 1,500. One cloudlet had a budget of 12,000 bytes. None had a mirror.
A client that was never struck ran `crest-bench torture --attach --districts --for 5m --rate 60 --seed 86201`. A cut dropped a machine's unsynced writes, but did not restart its kernel.

There were 29 planned cuts, one for each machine struck: all cloudlets three times, all hubs three times, once within a second of each other, and five single nodes. One partition of 35 s left a hub with two cloudlets.
A first, random plan was replaced after 17 s, since it had drawn no cut of all hubs.

- **Held:** all 20,434 receipts, 52 rankings and 208 of districts by an independent count, 23 rulings, and 375 calls with 691 decisions.
- **Broken, `ids`, twice:** two cloudlets had "forgotten the rankings before step 59", so a revision lacked their moves. The first came after all hubs lost power, 4 to 7 s after three revisions. That fits [a known issue](bugs/bug-restart-forgets-moves.md), but it is not proved.
- **Broken, `pictured`, at all three hubs:** one of six full-size photos that had been asked for gave 404 at the end. The cause is not known. A request should outlast restarts.
- **The record is lost.** It was too large to fetch, and the machines were given back before that was noticed. Only the verdict and the nodes' logs were read. Compress it next time.

Budgets and deadlines are not checked in such a run. The small budget's cloudlet still had 968 calls waiting when the load ended, and had sent them within five minutes.

### Again, with the cloudlet's new log

Commit c269bfdc ran on the same nine machines, with `--for 4m --seed 93201`. There were 35 cuts: all cloudlets five times, all hubs three times, once together, and one single cloudlet. The partition was as before.

**Every promise was kept:** 15,430 receipts, 142 rankings and 568 of districts, 19 rulings, 277 calls with 544 decisions, and 2,267 moved reports. Of 18 full-size photos that were asked for, 15 had come by the end, and none gave 404.
Just before, the same nodes had taken 37 cuts with no load, since the client lacked the cluster's authority in `SSL_CERT_FILE`.

### Again, with a hub's summary

Commit 4ed82dc9 ran on nine machines with `--for 4m --seed 94201`, with large packets and no partition. There were 29 cuts: all cloudlets three times, all hubs four times, and one single node of each sort.

**Every promise was kept:** 15,760 receipts, 46 rankings and 184 of districts, 461 rankings on demand, 20 rulings, 101 notes on incidents, and 290 calls with 605 decisions.
Each hub had [a summary](summary-of-history.md) at the last cut, but none was cut while it wrote one, as far as is known. Again 15 of 18 full-size photos had come by the end.
