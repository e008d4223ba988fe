# Upgrading a running 2a105fa fleet

A model tester's `upgrade_under_load` runs three hubs with TLS, three cloudlets and two mirrors on one machine, with 10 s epochs and 40 Mbit/s links.
It sends about 25 reports a second, with pleas and decisions. One mirrored cloudlet has no link during `crest upgrade`, takes reports meanwhile, and then returns with the old program.

| To | Faults | The command | Away cloudlet counted after | Reports, pleas, decisions, revisions | Wrong |
|---|---|---|---|---|---|
| cc77e89c | Each node but one hub was killed four times on trial | Exit 0, in about 90 s | 61 s | 7,852; 214; 137; 34 | 0 |
| 18110bae | None | Exit 0, in 79 s | 56 s | 5,878; 144; 103; 27 | 0 |

Each ran once. All eight nodes ended on the release, no epoch was absent, and no first ranking was over 5 s late. `crest status` found no fault, and `crest audit` exited with 0.
Thin links and systemd were not part of it.
