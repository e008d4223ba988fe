# Waiting connections filled the memory

**Found by.** A model tester of the store.

**How it showed.** 600 connections with 55 KB of short header lines took a cloudlet to 570 MB.

**Cause.** Only the bytes of a header were bounded, and parsed lines take 16 times as much.

**Fix.** Connections that wait for a request, or have a header of over 16 KB, share an estimated 48 MB. The long headers are closed first, and then the longest waits. The same load peaks at 177 MB.

**Test.** `serve.TestACrowdOfLongHeadersIsThinnedAndOthersAreServed`.

**Cost.** Past about 3,000 idle connections, the oldest are closed. Each read takes a lock.

**Tried and failed.** Nothing.
