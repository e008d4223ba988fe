# A cloudlet's own board did not follow the hubs' rulings

A model tester found three ways. Their scripts are right now.

| Script | It showed | Cause | Fix |
|---|---|---|---|
| `first_local_ranking_ignores_rulings` | Until an epoch ended, a false event led the board | The first ranking went without a Learn, and only a Learn carries out rulings | A desk always begins with one |
| `cut_off_board_shows_false_event` | 2 reporters beat 30 | A cloudlet knew every closing as a resolve | A closing's entry in the scheme says if it is a mark-false |
| `cut_off_board_hides_returned_event` | A fire that had come back was closed again | The desk made each closing anew | Its first state has the lapsed closings lapsed |

**Tests:** `outage.TestACloudletsOwnBoardObeysTheHubsRulingsFromItsFirstRanking` and `post.TestADeskBeginsWithTheHubsLapsedClosingsLapsed`.

**Cost:** A desk's first ranking waits for one Learn. The entry is no longer than before, and stored ones read as they did.
A desk holds a false event to [the hubs' count](bug-mark-false-miscounts-earlier-reporters.md) for as long as the hubs would. At first it did so for a window from the ruling, which hid a real event: a model tester's `own_board_hides_real_event_after_false_one`, which is right now.
