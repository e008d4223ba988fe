# Resent and carried copies missed their corrections

**Found by** a model tester, with the first two scripts below. A property test found the next three, while following an earlier tester's lead that 3 of 240 families had ended wrongly. The last two were admitted limits.

| How it showed | Cause | Fix |
|---|---|---|
| `late_copy_outlives_withdrawal`: a copy that came after the withdrawal counted for good. | A cloudlet forgot an ending whose report it lacked. | It keeps the latest on disk, and checks each new report against them. |
| `withdrawal_by_origin_leaves_resent_copy` | A note's ending named its target only by origin. | It names an original by `id` and words. |
| A correction overtook its report, and a resend of that report counted elsewhere. | Only a correction that found its target made an ending. | So does a report that is replaced as it arrives. |
| A carried correction replaced one copy, and not another. | Its search ended at the first answer, and a carried record made no ending. | It makes one, unless its own cloudlet has the target. |
| The oldest of four versions counted alone. | The newest was sent twice, and one copy yielded to the other. That note, once carried, passed for the sender's correction of both copies. | A note beats only the copy that it names. |
| A report whose cloudlet was away outlasted a search that was given up. | Nothing remained of the claim. | The hub turns it into an ending, and the cloudlet claims it again from each new leader. |
| Beyond 48 corrections an epoch, endings fell behind and were dropped. | A link carried one message an epoch, and the hub kept 1,024. | Only the budget holds up a full message, and the hub keeps 65,536. |
| `lost_disk_revives_withdrawn_copy`, a later find: withdrawn copies counted once they were passed home. | A parcel lacked the carrier's notes. | It has whatever replaces its copies. |
| `resent_correction_beats_later_one`, a later find: a resent correction replaced the one that had corrected it by origin. | No claim tied that origin to its `id`. | A correction that has yielded is claimed with its note. |
| `restored_cloudlet_forgets_withdrawals`, a later find: a late copy counted at a cloudlet with a new disk. | The hub took its endings as told. | A new folder asks for them again. |

The 240 families' records were not kept, so it is unknown whether these were their causes.

**Tests.** Those of `strays/late_test.go`, and `matchmaker.TestOnlyTheBudgetHoldsUpABacklogOfEndings`. The property test failed on seven of eight seeds, and then passed 2,400 cases.

**What no fix can remove.** A cloudlet may be retired before any hub has heard of its correction. Every running node is then just as if the correction had never been sent. Importing that cloudlet's export brings it in.

**Limits.** Memory is bounded, so a copy that comes 16,384 or more corrections late can still count.

**Cost.** Endings may use a sixteenth of each budget, where they had about 2 KB an epoch. A cloudlet keeps up to 1.4 MB of them, and hashes each new report once more. A link's first question grows by 5 bytes.
