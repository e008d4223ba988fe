# A purge left an event's name at a cloudlet

- **Found by** the simulator, with seed 100409 and `--operations`, at e36c43cb.
- **It shows so:** After a purge, a cloudlet's `local/aside/held.cache` still held a word from a purged drill's report, which another cloudlet had taken.
- **Cause:** A hub had been cut off since that drill. The cloudlet, two operations on, lost its leader and linked to that hub, which sent it the drill's catalog. A cloudlet empties `local` after a purge only as it starts, and only a post restarts for one.
- **Open.** It loses nothing, and was found too late to test a fix. None was tried. The folder could be deleted along with the purged reports, if no link aside is writing to it.
- **Test:** `cloudlet.TestAPurgeDeletesTheCatalogThatALinkAsideHasLeft`, marked `purge-leaves-a-stand-ins-catalog`. It puts the file there itself.
