# Fetching photos

The hub knows which cloudlets have reports of an event, but not which have photos. It needs one
photo for each of 25 events in 10 s and three in 30 s, at a 600 ms round trip, and a steady epoch
has 4 KB a cloudlet for everything else.

## Whom to ask

Ten seeds of the plan's simulation (`TestDailyCaseMeetsItsGoalsThenFallsSilent`: 400 cloudlets, 25
events that all list their holders in the same order), and `TestFindsTheOneHolderWithAPhoto`. The
model has no decoding time, and answers cost it no bytes. Each variant is a one-line change to
`ask.go` at commit 8c4d2c7.

| Variant | One each, worst | Three each, worst | Asks, median | The one holder in 400 |
|---|---|---|---|---|
| Waves from 3, the quickest of the heaviest (chosen) | 4.5 s | 9.05 s | 55.5 | 5.9 s |
| Waves from 1 (`firstWave = 1`) | 4.55 s | 9.8 s | 72.5 | 6.5 s |
| Waves from 3, simply the heaviest (`quickest` looks at only n) | 4.65 s | 7.9 s | 15 | 5.9 s |
| Everyone at once (`firstWave = 400`) | 2.65 s | 2.65 s | 400 | 3.5 s |

Asking everyone is fastest, but puts 10,000 questions to the fleet, and has cloudlets decode
thousands of photos to use 75. I expected spreading the first wave to beat asking the heaviest, and
in this model it does not: the search widens anyway once a holder's line is long. I kept it for two
things that this run leaves out. It passes over links with tiny budgets, and it does not give one
cloudlet every event's decoding. That is reasoning, not a measurement.

Waiting for all of a wave's answers found the lone holder in 8.6 s, since some packet is always
lost in a wide wave. Moving on at three quarters gave the 5.9 s.

## Cloudlets without photos

A holder with no photo may get one later, so it cannot be asked just once. Asking each epoch cost
10,707 asks over 20 epochs of a simulated fleet without photos. Instead the hub leaves one stream
open to each cloudlet, which stays silent until the first photo is saved. The same run then takes
at most 25 asks, all for sample texts. Once a cloudlet has any photo it is asked each epoch about
its events that are short of three, in one batch. A mark for "nothing new since" would save that
too, but a photo saved between the cut and the question would slip past it, so it was not built.

## Stalls

A link that is out of budget and a dead one look the same for minutes. Cancelling after a timeout
would never finish a preview on a 12 KB budget, and waiting would miss the goals. So a transfer that
lags stays open but stops counting, and a stand-in starts beside it. The price is wasted bytes when
both deliver.

The simulation caught one mistake here. Requesting the next preview early, to hide the round trip,
split a tiny budget between two: 12,000 bytes arrived and no photo. A holder that is short of
budget now gets one at a time.

## On real links

`go test ./internal/hub/gallery -run NONE -bench ColdStart -benchtime 1x`: 40 cloudlets in one
process, with real stores, QUIC and emulated links of 64 to 512 kbps, a 600 ms round trip and 2%
loss. 25 events enter at once, and the photos are synthetic, 640x480. Times are from `Want`. Link
bytes are both ways at IP level, for about 812,000 bytes of previews. Each cell has a run just
before the last two changes above, then one at 8c4d2c7, on a busy machine.

| Case | One each | Three each | Link bytes |
|---|---|---|---|
| 10 holders an event | 3.3, 4.5 s | 4.4, 8.3 s | 1,048,350; 999,721 |
| 2 holders an event | 4.8, 4.1 s | 7.5, 8.2 s | 1,033,563; 1,000,710 |
| 10 holders, a quarter of the links (the fastest) fallen to 20 kbps | 7.2, 8.0 s | 9.5, 10.0 s | 1,379,164; 1,168,191 |
| No photos, texts only | | | 11,982; 11,906 |

## No refresh

Rankings do not store their photos; they look them up by event. Replacing one would change rankings
that are already published, and would cost bytes for ever. So the first three stay. Only a split
starts afresh, and the gallery remembers what the event showed up to that epoch.
