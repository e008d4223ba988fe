# A second reading of the tests that the speed work changed

A model that wrote none of them read the changes from 2ba0398e to 2fd17800. It ran no test.

| Change | Verdict |
|---|---|
| `docs/promises.md`, the history's checks | Unchanged |
| `.ci/run`: parts side by side | As strict. Each part stops at its first failure, is waited for, and fails the run. No package, seed or step is dropped, and no cached result is used |
| `.ci/run`: time for a package | Looser: 40 minutes, from 30, and from 10 for the timed tortures. Their own deadlines are the same |
| The simulator's watchdog: 10 minutes of CPU, or 60 by the clock | As strict for a loop. A hang that uses no CPU fails later, but fails |
| A lone hub put back from an image | As strict for its premise. A lost announcement has its own test. Its other failure, missed epochs that come slowly, is not traced and can recur |
| Earlier reporters and a carrier | **Weaker.** "The copies count" may now be met by a ranking from before the import. It should check every ranking since the fade |
| Three tests of bundles, four of incidents, a retired cloudlet's pleas | As strict. Only the way to the premise changed |
| Five planted panics in one program; one build for all tests; the torture's plant in districts | As strict. The statements, places and nodes are the same |
| Twelve packages' property tests get the fixed seed | They search less. The one draw that failed is kept, as the open bug `even-flood-parts` |
| A fleet's answers, against the median of 15 lone ones | The limit of 5% is the same. Only a baseline that was low by chance is gone |
| The API's rig waits until a call is a row | **Slightly weaker.** No test on that rig now notices if a handler stops waiting for the index itself |
| The simulation of rounds: turns, the understudy, messages that are put off | It follows the product. The wait for a new leader's ranking is checked more strictly |
| The benchmark ends sooner if no hub fails at the last cut | As strict. It uses the rule by which faults are scheduled |
| Marked tests of four bugs became plain checks | As strict or stricter |
| Bundles between hubs, ports, bridges, grave calls, rehearsals, phases | As strict, or with more cases |

Every new test asserts something. These could fail now and then:

| New test | Why |
|---|---|
| `heap.TestOnlyALargeHeapWithLittleRoomIsCollectedEarly` | The test before it leaves a limit of 32 MB in force. Its 21 MB may then start a collection that races its check |
| `consensus.TestAVoterHoldsAnEarlyRequestForAsLongAsItsLeaderIsSilent` | It uses the real clock. A voter may stop holding a vote only about 20 ms after the silence ends, so a late wake-up can turn it down. That would be the product's fault |
| In `link`: knocks before the cut, stalled links, one lost packet, a host's resent photos | Time is virtual, but the link's own random draws have no seed. Only the last has a record of repeats, and only 100 |

## What followed

Each change is the one that the reader proposed.

- The carrier's test wants a ranking from after the import, and checks every ranking since the fade.
- `api.TestACallIsListedAsSoonAsItIsCommitted` commits without the rig's wait.
- The timeouts are back at 30 and 10 minutes. Only the packages that run on idle cores have 40.
- The heap's test comes first, and a voter may hold a vote for two timeouts.
- The links' tests ran 206 times (knocks), 504 (stalled links), 1,000 (one lost packet), 1,000 (resent photos) and 263 (a fleet's answers), with no failure.

The tests under `internal/` that use goroutines or clocks were also repeated at 5c2981ea, for 6 s or 400 times each: 1,600 tests, and 152,000 runs, at a load of 200 to 350. One failed, twice in 46 runs. It counted a district's calls before the index had them, which is why the API's rig now waits.
