# A revoked token worked while a restored hub's links were silent

**Found by.** A model tester of the hubs

**How it showed.** For 97 s after three hubs were restored, and for an epoch after a lone hub was put back without its witness.

**Cause.** A lost record of the budgets silences the links for an epoch, and the wait for the cloudlets' memory ran out meanwhile. A new witness
beside an old ledger raised no doubt.

**Fix.** Waits for cloudlets start when the links may speak. A ledger that its witness does not know is doubted.

**Test.** `imageWithoutWitness` in test/hubs, and `TestABookWhoseRecordIsLostSaysThatItIsSilenced`.

**Cost.** Such a hub serves nothing for an epoch. That silence is the known issue `lost-witness-silences-links`.

**Tried and failed.** Nothing.
