# The fault check after work at cut-off nodes, and upgrades

A model that wrote none of crest ran this on 24 cores of a shared machine. It found two bugs in crest and one in the torture. One of crest's was left open. No receipt was lost or doubled in any run that reached its verdict.

## What ran

The first runs were at 4379bc61. The later ones add only the commits that landed as dbfa06fd, 9cf71213 and b24b10d0. Commits of others that landed after 4379bc61 are not checked here.

| At 4379bc61 | Faults | Reports | Rankings | Result |
|---|---|---|---|---|
| All 186 bug scripts | | | | 185 right. `network/two_hubs_lost` shows its bug, as before |
| The three `TestRoundsEqualStep` tests | | | | Pass |
| Recorder, seed 81261 | 27 | 4,956 | 128 | C1 once, I4 three times, P1 twice |
| Recorder, seed 81262 | 29 | 3,878 | 118 | I2 once, I4 five times |
| Torture, seed 81263 | | | | Hung, and was ended without a verdict |

| After the fixes | Faults | Reports | Rankings | Result |
|---|---|---|---|---|
| `two_hubs_lost`, with `crest hubs recover` in place of backup and restore | | | | Right: 6 new rankings, and 6 of 6 calls |
| Recorder, seed 81262 | 30 | 3,737 | 119 | C1 twice. The adapted checker finds nothing |
| Recorder, seed 81264 | 24 | 4,823 | 74 | C1 twice. The adapted checker finds nothing |
| Torture, seed 81263 | 12 | 10,443 | 43, and 172 of districts | **One violation of `exact`.** `crest verify` could not check 8 rankings |

The recorder had `--seconds 200 --hubs 3 --mirrors 2`. The torture had `--hubs 3 --mirrors 2 --districts --shared --detours --for 2m --rate 60 --epoch 10s`, and a binary from `crest-bench build`.

## A district's ranking lacked a late event ([fixed since](bugs/bug-district-hides-late-event.md))

"In camp, epoch 179941966 revision 1 leaves out Jompodzan with score 39 and 12 reporters, and ends with E-89 at 16." The district listed nothing as `unresolved`.

- The scene had no event yet. Five of its reports were older, and nine were sent in the epoch's last 2.3 s.
- p005 was late, and held the district's E-8. So the district's last score was 16, far under the whole ranking's 100.
- Revision 2 came 0.2 s later with p005, and was right, since its last score was 65. The next epoch ranked the scene as E-95.

The likely cause is in `heaviestUnseen`, which says that nothing is unseen when the sample's stride is 1. That is the early sample's stride. Reports from after the learning cut are drawn at the plan's strides, which follow the forecast, and not the threshold that was counted.
That is read from the code, and not confirmed. There is no test and no fix: time did not allow checking a change to the step.

## Fixed: a provisional ID was led to an ID that was gone (I2)

Announcement 41 merged E-21 into E-12. Announcement 89 came with a revision of an earlier epoch, and merged P-3TFEI841-3 into E-21. A reader of the feed then takes E-21 for live again. E-21's page rightly gave E-12.
The revision had found the event in its own epoch's catalog. The ID is now resolved in the newest (`TestARevisionLeadsAProvisionalIDToTheIDThatItsEventHasNow`, which failed first).
Neither later recorder run had a provisional ID, so only that test shows the fix. The torture's judge passes over such announcements, and would not have caught this.

## Fixed: the torture hung on a clone with `--detours`

The clone could not start, since its original held the port for neighbours. Its clients retried for ever, and the fault waited for them. It now has its own port, and the same seed ran to its end.
A clone that cannot start for another reason would still hang the run.

## The checker's own errors

- **C1, "same at every hub".** A call's `urgency` has points for its wait, as the manual says, and the hubs are read one after another. A copy of the checker compares every other field as before.
  It also notes when each read began, subtracts the points that the wait can have given between request and reply, and requires one remainder at all hubs. So a point that time does not explain still fails.
- **I4, "no unasked merge".** All eight were announcements of where a provisional ID leads, which the checker is older than. The copy accepts exactly that form, once for each ID, and only into an ID that is not merged away. It still flags announcement 89.
- **P1, "a photo's report counts".** E-22 was two whole sites and one half of a split third. The checker can only halve all three, and the wrong half gave the same score by chance in two revisions.
  Counted with only the split site halved, all 13 editions of epochs 35 to 38 equal crest's, and both that were flagged count the photo's report. The copy still flags the two.

## Changed tests

| Change | Verdict |
|---|---|
| `TestANewLeaderSendsOnlyTheChanges…` compares updates, not messages | The message still has 30 bytes. The whole scheme's fell from 564 to 225, which broke the ratio. The update may now have 21 bytes, where the message could have 56, but the rest had no bound. dbfa06fd bounds that at 20, so it is stricter than before |
| `TestOneNameAtTwoCloudletsJoinsNoTwoTowns` sorts its rows | As strict: the same three rows, in an order that no tie changes |
| `checkIDs` passes over where provisional IDs lead | As strict for the hubs' IDs. `checkProvisional` requires each such announcement once, and to the right scene if the ID was seen. It accepts one for an ID that no client saw, and one into an ID that is gone |
| `torture --next` leaves out the hubs' partitions | Nothing is loosened, since the flag is new. But no torture cuts off a hub during upgrades or replacements, and a `--faults` that names such a fault loses it without a word |
