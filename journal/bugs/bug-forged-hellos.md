# A stranger could keep a cloudlet from connecting

**Found by.** Admitted in the documents.

**How it showed.** Hellos in a cloudlet's name, from its address, used up the hub's replies to it. A forged keep-alive made a dead cloudlet look
alive.

**Cause.** Neither proved anything.

**Fix.** Hellos are signed, and keep-alives are sealed packets. Replies to what anyone can make have their own limit, so they cannot use up the
welcomes.

**Test.** `link.TestNoStrangerKeepsACloudletFromConnecting` and `TestAForgedKeepAliveShowsNoLife`.

**Cost.** 64 bytes for each hello and visit, about 18 for each keep-alive, and a signature check at the hub.

**Tried and failed.** Someone who sees the link can still repeat a hello, or outrun a packet with its copy. A cloudlet has no clock to date a hello
with.

A model tester then shut a cloudlet out with copies of one old hello. The first three copies of each hello now have a limit of their own
(`TestCopiesOfAnOldHelloKeepNoCloudletFromConnecting`).
