# Two reloads of the firewall ended the access point

**Found by** a full run of CI at bda22b7e, beside other load. `TestAPhoneThatJoinsIsLedToTheForm` had passed in the runs before.

**How it showed.** The test flushes the machine's rules twice. The service put its own back, and then ended with "No such file or directory". Its unit would have started it again, and dropped the phones meanwhile.

**Cause.** After each load it listed the rules, to know what to compare with. The second flush fell between the load and the listing.

**Fix.** It lists them only at its start. The same rules give the same listing. It costs nothing.

**Test.** The same test now also flushes the rules right after a load. That failed without the fix, and passed five runs with it.
