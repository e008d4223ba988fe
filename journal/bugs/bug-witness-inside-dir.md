# A cloudlet took a witness inside its own folder

**Found by.** A model's review of the store's fixes.

**How it showed.** It was seen in the code: such a witness is lost or put back with the folder, and so notices nothing.

**Cause.** Only a hub's settings were checked for this.

**Fix.** A cloudlet's are refused too.

**Test.** `config.TestACloudletsWitnessMustLieOutsideItsFolder`.

**Cost.** Settings that lie inside `dir` must name a `witness`. Symbolic links are not followed.

**Tried and failed.** Nothing.
