# A mirror's token crossed the site's network in the clear

- **Found by** a model's reading of the documented limits.
- **It showed** so: `crest status` sent a mirror's token over plain HTTP, and the mirror took nothing else.
- **Cause:** Only the cloudlet's port had been given TLS.
- **Fix:** A mirror's status port takes TLS as a cloudlet's does, and `crest status` uses it for any other machine.
- **Test:** `test.TestAMirrorTakesItsTokenUnderTLS`, and `lan.TestATokenLeavesTheMachineOnlyUnderTLS` for the client.
- **A wrong guess:** We expected the copied reports to be exposed too. They never were: that link is TLS between two pinned keys.
- **Later:** [The mirror proves that it knows the token](bug-impostor-gets-token.md).
