# The hub's small parts sleep

A dozen loops looked for work every 50 to 500 ms, each at its own moment. Waking the process costs more than any of those looks.
We measured the leader of three real hubs with 40 nearly idle cloudlets, in epochs of a minute, while the benchmark polled it. Each figure is the median of one run, on a busy machine.

| Change | CPU-s a minute |
|---|---|
| Before, with the links' and consensus's first changes | 1.18 |
| The gallery and the clock's steps wait for events. The memo, the reminders and the probes look together, on whole seconds | 0.96 |
| The check for a due release runs once a second, not twenty times, unless an upgrade is under way | 0.78 |

The last row also has other changes of the same hour. That is 3.9 s for five minutes, against a goal of 1.5.
We had overlooked the release's loop, and a profile of the simulator found it. What that profile has left is mostly calls between hubs: their polls of each other, their warm connections, and the words on releases and troubles.
A jump of the wall clock is announced by nothing, so it is still looked for once a second.
