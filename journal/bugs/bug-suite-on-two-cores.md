# The tests failed on two cores

**Found by.** A run of the whole suite under `taskset`, on a shared machine.

**How it showed.** Nine scenarios of `hubs.TestHubs` elected no leader for a minute, and `lab/sim` ran into Go's limit of ten minutes for a package.

**Cause.** `TestHubs` started all 42 clusters at once, whatever the cores. With over 100 runnable threads on two, no TLS handshake between hubs ended within 2 s.

**Fix.** It runs two scenarios for each core, which on 32 cores is all of them, as before. Each scenario is unchanged. The test command allows a package 30 minutes.

**Test.** The suite itself.

**Cost.** A longer run on few cores.
