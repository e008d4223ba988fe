package torture

import (
	"context"

	"crest/internal/lab/history"
)

const (
	// wideScene follows the grid's. It is a fire whose pins lie in two crowds, about 60 m apart.
	wideScene   = gridSide * gridSide
	halfDegrees = 0.0003
	// One person in wideEvery reports it, so that both halves always have reports.
	wideEvery = 4
)

func addWideScene(record *history.Record) {
	corner := record.Scenes[0].Location
	scene := history.Scene{Name: "Wyxsawcaj", Location: history.Location{Lat: corner.Lat + gridSide*gridDegrees, Lon: corner.Lon}}
	nature := history.Nature{Kind: troubles[wideScene%len(troubles)], Pinned: true}
	record.Scenes, record.Natures = append(record.Scenes, scene, scene), append(record.Natures, nature, nature)
	record.Halves = map[int]int{wideScene: wideScene + 1}
}

func halfOffset(east bool) float64 {
	if east {
		return halfDegrees
	}
	return -halfDegrees
}

// splitAndJoin plays a commander who splits a half off the wide scene, and later takes that back.
func (r *run) splitAndJoin(ctx context.Context) {
	dice := r.dice(forSplits)
	var wholeFrom int64
	for r.pause(ctx, dice) {
		split, ok := r.order(ctx, func() history.Ruling { return r.split(wholeFrom, dice.IntN(2) == 0) })
		if ok && r.pause(ctx, dice) && r.pause(ctx, dice) {
			undone, _ := r.order(ctx, func() history.Ruling { return undo(split) })
			wholeFrom = undone.FromEpoch
		}
	}
}

// split returns a ruling without an action unless the latest ranking has the wide scene as a whole.
func (r *run) split(wholeFrom int64, east bool) history.Ruling {
	latest, at := r.newest(), r.record.Scenes[wideScene]
	if latest == nil || latest.Epoch < wholeFrom {
		return history.Ruling{}
	}
	for _, event := range latest.Events {
		if r.record.SceneOf(event) == wideScene {
			return history.Ruling{Action: history.Split, Events: []string{event.ID}, Lat: at.Lat, Lon: at.Lon + halfOffset(east)}
		}
	}
	return history.Ruling{}
}
