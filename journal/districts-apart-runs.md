# How often the torture of districts at cut-off nodes fails

These are eleven runs of `TestDistrictsAtNodesThatWorkApart`, with its own seed and load, three to five at a time on nine busy cores. None is left out. None broke `called`.

| Build | Seconds | Result |
|---|---|---|
| "Mark that a sender's children pass for a brother" | 281, 229, 301, 275 | Passed |
| The same | 300 | `ids` 2: [a lead before its split](bugs/bug-lead-before-split.md), which is open |
| The same | 435 | `ids` 1: [an ID that leads nowhere](bugs/bug-restore-forgets-provisional-ids.md) |
| "Trace two violations of called" | 270 | Passed |
| The same | 426 | `ids` 1: an ID that leads nowhere |
| "Send provisional events home again after a restore" | 296, 291, 245 | Passed, with no marked violation |

Three passes do not prove that fix: at two failures in eight, they would come by chance four times in ten.
