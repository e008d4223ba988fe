# A held actor's call was real, and held calls stopped at a switch

- **Found by** a model. The test for its fix found the second, which is worse.
- **It showed** when a disk that knew of the drill held reports for its mirror. After the switch, none of its calls arrived until the mirror was back.
- **Cause:** A held call did not say what its form had said. And a link for held calls never answered the hubs' question for its memo, which they ask once that is out of date.
- **Fix:** A held call has a bit for "exercise", and then counts by its time. The link carries on the exchange of memos.
- **Wrong at first:** A held plea was dropped with the drill although its sender had said that it is none (`held_real_plea_is_dropped_with_drill`). Such a sender's calls get no bit. Only that script shows it.
- **Cost:** One bit in a call's facts.
- **Test:** `test.TestAnActorsCallThatAnOlderDiskHoldsEndsWithTheDrill`.
