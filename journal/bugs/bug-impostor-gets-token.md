# An impostor could get a cloudlet's token

- **Found by** a model's reading of the documented limits.
- **It showed** so: `crest status`, `import` and `bundle` sent the token to any server that spoke TLS at the address.
- **Cause:** A cloudlet's certificate is its own, and the commands had nothing to check it against.
- **Fix:** Both ends derive a key from the token. The node proves that key in the handshake, and the command sends nothing before. Browsers get the certificate that they always did.
- **Tests:** `lan.TestATokenLeavesTheMachineOnlyUnderTLS`.
- **Cost:** These commands cannot reach an earlier release's cloudlet on another machine. A short token of one's own making can be guessed offline from the public key.
- **Left:** Bundles are unencrypted files, and the citizens' form is plain HTTP unless `https` is set.
