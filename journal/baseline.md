# The baseline

The tag `baseline` is commit 8a10c3b6e7df86559dc040ec08c2354580dd1d0f: one hub, and the whole main job
plainly done. Later versions are timed against it.

It was chosen once both acceptance runs had passed on it.

**The daily case.** `crest-bench generate daily --duration 70m --seed 11`, then `crest-bench run daily
--epoch 30s --warmup 2 --epochs 12 --photo-share 0`: 400 cloudlet processes, 2,333,333 reports, links of
64 to 512 kbps with a 600 ms round trip and 2% loss. All 14 rankings were complete and verified. The delay
had a median of 1.51 s and a worst of 2.36 s, on 3,283 bytes per cloudlet per epoch. That was one run, on
32 cores that other work kept at a load average near 300.

An earlier try with 20 s epochs and photos also verified, but the sender fell up to 49 s behind on the
shared disk, so its figures were not kept.

**Real input.** The Haiti and Houston files, imported into a cluster of seven cloudlets with
`--window all`, each gave nine verified rankings. Haiti's leaders were water, food, shelter and building
damage in Delmas, Léogâne, Port-au-Prince and Jacmel. Houston's were flooding around single streets and
neighbourhoods. Several Haiti titles took their place from one rare phrase.
