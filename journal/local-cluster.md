# A cluster on one machine

## Ports

`crest init` chooses ports that are bound only later, perhaps after another init. Three ways were considered:

| Way | Fault |
|---|---|
| Ask the kernel for port 0 | Those ports are ephemeral, so any outgoing connection may take one before its node starts, or while it restarts. |
| A random block outside the ephemeral range | Linux leaves about 27,000 such ports above 10,240. By arithmetic, two blocks of 1,002 overlap about 7% of the time. |
| A block that starts where the last one stopped, under a file lock | It needs a small file in the temporary folder. |

The third is used, and falls back to the second where the file cannot be kept. A test draws three blocks of
1,000 at once and wants them disjoint. Ports start at 10,240 because browsers refuse some below it.

## Children that die with their parent

`Pdeathsig` fires when the *thread* that forked ends, not the process, so each node's goroutine is
locked to its thread. Nodes have their own process groups: otherwise Ctrl-C would reach them first, and the
supervisor would take that for a crash and restart them.

With 1,000 cloudlets on a shared 32-core machine, init took 1.5 s, all nodes were ready 3.6 s after `crest up`, and SIGTERM
stopped them in 0.6 s. Three seconds after `kill -9` of `crest up`, none was left.

## Saying why a node died

The first version quoted the last line of the node's log. The first real crash was a panic in the hub,
whose last line was a stack frame, and the demo had then deleted the log. Now the head of a panic is quoted, and
a demo or benchmark that fails keeps its folder.

## The demo's first ranking

Epochs end on multiples of Unix time, so waiting for a whole one would cost up to two. The demo joins the
epoch that is under way and sends its backlog at once. Pinned to two cores, the first ranking came after 12.2 s in the one run timed.
