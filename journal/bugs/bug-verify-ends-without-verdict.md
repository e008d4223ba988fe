# The torture does not say that verify was cut short

- **Found by** two runs of the torture on seed 1, side by side on an overloaded machine. Both broke `exact`, one with: "crest verify says: skipped steps 4 to 24 (epoch 359880923 on): cloudlet p002 lost reports, which torture accepted".
- **That line is no fault.** The run had emptied p002. The judge excuses such skips if verify ends by saying that the other rankings are equal, as it did in an earlier run of the same faults. Here that closing line never came, nor any error.
- **Likely cause:** verify was killed from outside. `crest` prints every error, also after SIGINT or SIGTERM, and a panic prints its stack. The two runs wrote their records within 2 s of each other, about 45 s after their clusters had stopped. What sent the signal is not known.
- **The judge was right** to refuse an unfinished check. Its own count agreed with all 160 and all 172 rankings that it had read. The clusters' folders were not kept, so verify cannot be run on them again.
- **Since then** the harness records verify's exit status, which would name the signal.
