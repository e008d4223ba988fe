# Small faults of the board

Model testers found these in Chromium. The tests are in `board/small_test.go`, and no fix costs anything.

| It showed | Cause | Fix |
|---|---|---|
| In dark mode a call's red reasons had a contrast of 2.7 | They used the red of backgrounds | They use the red of text |
| With large text, "Close all" left a phone's screen | Its row of buttons could not wrap | It is no wider than its card |
| A district's commander was offered "Add a name", which the hub refuses | The page did not know that a name holds everywhere | Only the region's commanders have the button |
| After a drill, a tab showed a ghost of the drill's event | It reloaded at the same address | A new operation leads to Live, but for a district's page |

A row also repeated its first message once its place was shown as typed, as in "19 1/2 Elm Street", since that differed from the message's. That was seen in the code, before any tester met it.

## Left as it is

- **A cancelled print counts as printed.** A browser sends the same event either way. The briefing says which time it goes back to.
- **A tab that has printed a briefing keeps its "Changes since",** so that a second copy covers the same time. Opening Briefing again moves on.
- **A note on a scene repeats under each household.** Each row has its own Close, which must come after the note.
- **On a phone, five scenes leave no event on the first screen.** Lives come first there.
