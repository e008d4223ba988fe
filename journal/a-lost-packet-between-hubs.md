# A lost packet between hubs

## The problem

Hubs speak TCP, and a region's are 600 ms apart, with 1% lost each way. A ranking's entry has about 25 packets, so a fifth of them lose one on the way to a follower. [The bundle](standby.md) made that worse. Each of its connections carries only two or three packets, so no later one shows the loss, and TCP waits for its timer. The other follower helps little, since its copy leaves later and is as likely to lose one.

## The measurement

Three consensus nodes ran in one process, with the kernel's TCP (BBR) through `netem.Tunnel`, on lines of 2 Mbit/s out. Each of 100 rounds committed four entries of 600 bytes, rested for 1.5 s, and timed one of 35 KB. Every tenth round began with one of 400 KB, as Learn's. Each variant ran twice, on a busy machine.

The limit is 767 ms: a round trip, and the entry at the pacer's 225 KB/s. Cells are milliseconds until the leader has applied the entry.

| Variant, each added to the last | Median | p90 | Worst | Worst until the last hub has it |
|---|---|---|---|---|
| No spare frames, as before | 927; 791 | 1,458; 1,135 | 2,305; 1,620 | 2,634; 2,407 |
| Spare frames | 792; 789 | 832; 832 | 954; 1,010 | 1,297; 1,400 |
| **Frames side by side, a packet at a time** | 769; 771 | 828; 829 | 967; 903 | 1,433; 1,234 |

## The options

| Option | |
|---|---|
| The links' own lane, over UDP | Not built. It has codes and quick timers, but hubs would need another open port, and a way back to TCP. |
| Each entry twice | Not built. It doubles the line's busiest traffic, and with 25 packets both copies lose one in 5% of commits. |
| Shorter timers by socket options | Not built. A resend still costs a round trip, and a proxy between the sites would hide the socket. |
| **Reed and Solomon's code across the bundle's connections** | Chosen. A connection that waits for its timer is an erasure. Raft sees one stream as before, and its answers are covered too. |

A stripe of up to three packets gets one spare frame, and a longer one two. Spares go last, so they cost a commit nothing unless they are needed. The bundle grew from 12 connections to 14.

**The price** is bytes between far hubs. A short entry or an answer travels twice, and a ranking's takes a sixth more. A long write has spares only in its last stripe, unless a ranking is due, so Learn's entry takes a few percent more.

## What we got wrong

- The first version wrote each frame whole. At full size, `ss` showed BBR pacing each connection at 550 kbit/s, so the last frame's later packets left tens of milliseconds after the line was free. Sending the frames side by side gained 20 ms.
- It also gave every stripe spares. At five times the peak, Learn's entry is what fills the line, and a sixth more mattered there.
- The second run of each variant was meant to use CUBIC. The machine did not allow that, so **no figure here is for CUBIC**. Its window shrinks with each loss, and a frame of three packets may then take two round trips.

## What is left

The worst commits take 0.2 s more than the limit. That is what the second follower's copy takes, when three connections to the first are held up at once. Votes and a term's first entry do not use the bundle, and are sent twice instead.
