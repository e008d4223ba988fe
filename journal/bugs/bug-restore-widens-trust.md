# A replaced key or a revoked token worked again

- **Found by** a model tester of the operator's tools.
- **It showed** so: After a restore a key that `enrol --replace` had shut out was counted. A replaced hub that heard no cloudlet began as new, with its revoked
  first token.
- **Cause:** Nothing outside the ledger knew that a key had changed. Across machines, silence was taken for a first installation.
- **Fix:** The witness keeps the key, and the memo a version that makes the backup's key void. A restore also reads what the replaced ledger still knows. A hub
  with no history serves nothing until a cloudlet has called, or an operator has restored it.
- **Tests:** `ledger.TestARestoreFromAnyPointKeepsTheFleetAndWhatWasShut`; `hub.TestAMemoAloneKeepsAReplacedKeyShutAndAPhotoHidden`; `TestDeployments`, "a
  replaced hub waits for a cloudlet".
- **Cost:** A first installation answers 503 until its first cloudlet runs. After a restore without a witness, a hub that hears no cloudlet for a minute serves
  what the backup holds.
