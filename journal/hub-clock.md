# A hub's clock, when the wall clock jumps

## The problem

The fleet's clock stepped forward to the wall clocks and never went back. So a lone hub whose wall clock was a
day ahead for 2 s put the whole fleet a day ahead for good. Every report fell out of the window, and the rankings
were complete and empty. Three hubs were safe from one wrong clock, but they usually share a time server.

## Options

Only the last was built. The others fell to argument.

| Option | Why not |
|---|---|
| Follow a jump once it has lasted some minutes | A wrong zone or a bad time server lasts. The step cannot be undone, so time is no evidence. |
| Let the cloudlets vote | They keep the hub's time, and their own wall clocks are the worst in the system. |
| Go's monotonic clock alone | It stops during a suspend, so a laptop hub would lose the night. A crash during the jump would follow it after all. |
| The kernel's uptime, slewed toward the wall clocks, with an anchor for the boot | Chosen. Cloudlets keep time by the same uptime. |

## The numbers

- **Slew, 1 ms a second.** A cloudlet reads the hub's time at least every 5 minutes, so a cut moves by at most 0.3 s of
  the 1 s allowed. That is twice the fastest rate at which NTP slews. At 5%, which would make up a minute in 20,
  cuts would be 15 s out. So a correction backward is slow, and one of over an hour is refused.
- **Drift ends at 2 s.** A time client that steps a clock 500 ppm off every ten minutes makes steps of 0.3 s, and a
  leap second is 1 s. A day of such steps, either way, leaves no gap (`TestDriftIsFollowedAndSuspendIsCounted`).
- **Cost.** A reading takes 0.5 µs on a loaded machine, with its system call.

## Starting

A hub cannot ignore everything: a board without a clock battery boots in 1970, and hears NTP later. So the clock is
*settled* only once it has started from a plausible time that the hubs heard agree on, or from all of them. Until then
it steps forward as it used to. A first draft settled on any plausible time. Two of three hubs, one of them half an hour
slow, would then have fixed the earlier time, and needed an operator where the third hub's return used to be enough.

A starting hub takes a running hub's clock over any wall clock. Otherwise one restart under a bad time server
would set that hub ahead, and the others follow the furthest reading.

The anchor is the boot's ID, an uptime and the fleet's time. It lies beside the witness, unsynced, since a power cut
ends the boot anyway. Its price is that restarting a hub does not accept a correction. `crest accept-clock` does, through the
ledger: a step forward would spread by itself, but a slowing must be made by all hubs, or the fastest wins.

## What remains

A lone hub that boots a day ahead looks like one that was off for a day. Cloudlets that stayed up know better,
but the hub gives them the time before it could ask. A paused virtual machine whose uptime stood still sees a jump
when it resumes, and needs the operator.

## A first start in the future

A new cluster has no time of its own, and one that began in 2042 stayed there.

| Option | Why not |
|---|---|
| Always start from the cloudlets' wall clocks | Boards without a battery boot at the date of their card's image, and agree with each other. The commonest fleet would start months behind a hub that is right. |
| Believe only cloudlets whose kernel says that it is synchronised | Most have no time service, and one that is right by its battery would not count. |
| Let `accept-clock` step back years | Epochs would be published twice. |
| Ask only if the wall clock is over a year past the build, and overrule it only by over a year | Chosen. An ordinary first start asks nobody, and the step that may be wrong is the one that `accept-clock` can undo. |

A hub that is ahead by less than a year looks just like a fleet of old cards, so that stays with the operator.
