package torture

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// troubles are the kinds of the happenings.
var troubles = []string{"fire", "gas", "rescue", "medical"}

func natures() (all []history.Nature) {
	for scene := range gridSide * gridSide {
		all = append(all, history.Nature{Kind: troubles[scene%len(troubles)], Pinned: isPinned(scene)})
	}
	return all
}

// askAtRandom asks the hubs in turn for rankings on demand, until ctx ends.
func (r *run) askAtRandom(ctx context.Context) {
	dice := r.dice(forQueries)
	for n := 0; sleep.For(ctx, time.Duration(dice.Int64N(int64(r.stretched(r.epoch()))))); n++ {
		r.readers[n%len(r.readers)].ask(ctx, r.randomQuery(dice))
	}
}

// askInBursts plays dozens of commanders who ask at one moment, until ctx ends. Some ask for one area with different lengths.
func (r *run) askInBursts(ctx context.Context) {
	const gap, fewest, most = 20 * time.Second, 20, 64
	dice := r.dice(forBursts)
	for sleep.For(ctx, r.paced(gap/2+time.Duration(dice.Int64N(int64(gap))))) {
		var asking sync.WaitGroup
		var last history.Query
		for n := range fewest + dice.IntN(most-fewest+1) {
			q := r.randomQuery(dice)
			if n%4 == 3 {
				q.Kind, q.Box = last.Kind, last.Box
			}
			last = q
			asking.Go(func() { r.readers[n%len(r.readers)].ask(ctx, q) })
		}
		asking.Wait()
	}
}

// askEveryHub asks once the cluster has recovered.
func (r *run) askEveryHub(ctx context.Context) {
	dice := r.dice(forLastQueries)
	var asking sync.WaitGroup
	for _, reader := range r.readers {
		q := r.randomQuery(dice)
		asking.Go(func() { reader.ask(ctx, q) })
	}
	asking.Wait()
}

// randomQuery draws a box's edges halfway between the scenes. Nobody reports a flood.
func (r *run) randomQuery(dice *rand.Rand) history.Query {
	q := history.Query{K: 1 + dice.IntN(r.record.Settings.K*[]int{1, 3, 12}[dice.IntN(3)])}
	if dice.IntN(2) == 0 {
		if q.Kind = troubles[dice.IntN(len(troubles))]; dice.IntN(10) == 0 {
			q.Kind = "flood"
		}
	}
	if dice.IntN(2) == 0 {
		corner := r.record.Scenes[dice.IntN(len(r.record.Scenes))]
		edge := func() float64 { return (0.5 + float64(dice.IntN(gridSide/2))) * gridDegrees }
		q.Box = [4]float64{corner.Lon - edge(), corner.Lat - edge(), corner.Lon + edge(), corner.Lat + edge()}
	}
	return q
}

// ask records the answer, if one comes. It may take far longer than other requests.
func (r *reader) ask(ctx context.Context, q history.Query) {
	values := url.Values{"kind": {q.Kind}, "k": {fmt.Sprint(q.K)}}
	if q.Box != [4]float64{} {
		values.Set("bbox", fmt.Sprintf("%v,%v,%v,%v", q.Box[0], q.Box[1], q.Box[2], q.Box[3]))
	}
	waiting, cancel := context.WithTimeout(ctx, 10*requestTimeout+r.Slack)
	defer cancel()
	r.mu.Lock()
	r.record.Queries++
	r.mu.Unlock()
	sent := time.Now()
	response, body, err := r.awaitReply(waiting, http.MethodGet, r.hub.URL+"/v1/rankings/latest?"+values.Encode(), bearer(r.cluster.Token), nil)
	if answer := (history.Answer{Asked: q}); response.StatusCode == http.StatusOK && json.Unmarshal(body, &answer) == nil {
		hear(r, &r.record.Answers, answer)
	} else if ctx.Err() == nil {
		hear(r, &r.record.Refusals, history.Refusal{Asked: q, Sent: sent, Cause: fmt.Sprintf("%d %.200s %v", response.StatusCode, body, err)})
	}
}
