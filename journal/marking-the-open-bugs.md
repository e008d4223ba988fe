# Marking the open bugs

## The problem

Every open bug is to have a test that shows it. At e18de01c, about 70 entries of [the known issues](../docs/known-issues.md) had none. Nothing would have told of a fix, or of an entry that was no longer true.

## How each was marked

A model took the entries one by one. Each new test has a control that must pass, and differs from the marked case in the one thing that the entry names. None waits for a time on the real clock.

The other way was to replay each tester's script on real processes. Those take tens of seconds each, and depend on the machine's load. Six bugs of switches need a cluster all the same, at about 6 CPU-s a test, so three share one drill. Their controls are older tests, or the rows that each waits for on its way.

## What the tests corrected

| The entry said | The test showed |
|---|---|
| A late hub's missed epochs wait, and that is not traced | It needs no fault and no load. In virtual time, a Learn of 7 s in epochs of 5 s leaves 167 epochs unpublished, and one of 3 s none. |
| A grave call waits if over two come in an epoch on 12,000 bytes | With short texts, five ticks found room, and the sixth waited. |
| A decision on 1,000 rows takes minutes on that budget | 22 minutes. |
| The judge would not notice carried copies at their full value | It does, by `history.TestAReportThatComesBackLosesAllThatHasFaded`. The entry is deleted. |
| A bundle that is loaded just before a switch opens a closed call again | Not at e36c43cb, in two runs of the tester's script. The entry is deleted. |

Three entries were among the cases that crest cannot tell apart, although a fix could decide them. A witness could remember a step of the clock, a carried report could say what its form had said, and a longer list could have a foreign cry.

## Wrong guesses

- "12 Magnloia St" shares a scene with "12 Magnolia Street". "Magnolya" does not.
- A search for "heron at" finds a long-faded event, since its stored text happens to hold "at". "heron leak" does not.
- A test of a slow log hung for ten minutes. Its bubble ended while the scan slept with a lock, which virtual time cannot pass. It now lets the scan finish.

## What has no test

| Entry | Why |
|---|---|
| Faults that come together delay a ranking | Not reproduced in virtual time. In 14 storms of 30 reports a second with two failovers each, the worst first ranking took 3.6 s. Nine of twelve cloudlets that returned 3 s before a cut cost 1.2 s. |
| The last of 64 rankings on demand | With 12 cloudlets on 64 kbps and 3,000 reports, all took under 5 s, and that test took 11 s. |
| A frozen process exceeds its budget | It needs the kernel's TCP and the real clock. |
| A caller's message at another cloudlet waits 30 or 90 s | A test would only repeat the constants of its pace. |
| A real caller is told of the exercise by another cloudlet's number | At that cloudlet the texts are an actor's. Only two gateways and a hub would show the difference. |
| A switch delays a ranking and calls | The time is that of restarting real processes. |
| Two flaws of the judge | They are in a test, and not in the product. |
| Closed cries outlast a switch after an upgrade | It was listed last, and no test was tried. |
| An old all-clear and past photos are lost after an upgrade | Neither is traced, and only an old release's cluster has shown them. No test was tried. |
| A bridge and its injured make three rows | It was listed last, and no test was tried. |
| Back loses the last second's typing | It needs a browser whose renderer is stopped at one moment. |
| Those that were seen once | Nobody knows their trigger. |
| Two clusters run | It needs real processes, and [no fix can exist](bugs/bug-two-clusters.md). |
