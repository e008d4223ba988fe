package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// Travellers report at one cloudlet, and some then correct that at a neighbour. Both have mirrors, so their logs never fork.
const (
	travellers = 8
	traveller  = "traveller-"
	// travelScene is a fire. No ruling names it in a run with travellers.
	travelScene = 4
)

// journey is one party of travellers.
type journey struct {
	*rig
	home, neighbour *station
	party           string
}

func (g *rig) newJourney(b blow) journey {
	j := journey{g, g.stations[b.node], g.stations[0], fmt.Sprintf("%s%08x-", traveller, b.dice.Uint32())}
	if b.node == 0 {
		j.neighbour = g.stations[1]
	}
	return j
}

func (g *rig) setOut(ctx context.Context, b blow) journey {
	j := g.newJourney(b)
	var senders sync.WaitGroup
	defer senders.Wait()
	for i := range travellers {
		senders.Go(func() { g.deliver(ctx, j.home.desk, j.report(i), plainly) })
	}
	return j
}

func (j journey) report(i int) *history.Report {
	name := fmt.Sprint(j.party, i)
	return &history.Report{Cloudlet: j.home.ID, ID: name, Reporter: name, Scene: travelScene}
}

// correct has one traveller correct their report at the neighbour, and the next withdraw theirs.
func (j journey) correct(ctx context.Context, first int) {
	for i := first; i < first+2; i++ {
		r := j.report(i)
		r.Cloudlet, r.ID, r.Corrects, r.Withdraws = j.neighbour.ID, r.ID+".2", r.ID, i > first
		j.deliver(ctx, j.neighbour.desk, r, plainly)
	}
}

func (g *rig) roam(ctx context.Context, b blow) error {
	j := g.setOut(ctx, b)
	sleep.For(ctx, b.length)
	j.correct(ctx, 0)
	return nil
}

// carry cuts a cloudlet off, and takes a party's reports to the neighbour by hand, twice. Corrections come before and after them.
func (g *rig) carry(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	shape := s.shape
	cut(&shape)
	s.links.Set(shape)
	defer s.links.Set(s.shape)
	j := g.setOut(ctx, b)
	j.correct(ctx, 0)
	file, _ := g.export(ctx, s, j.party)
	for range 2 {
		g.operate(ctx, j.neighbour, http.MethodPut, "/v1/transfer", file)
	}
	sleep.For(ctx, max(b.length, 3*g.epoch()))
	j.correct(ctx, 2)
	sleep.For(ctx, 2*g.epoch())
	return ctx.Err()
}

// copyAndCorrect takes a party's reports to the neighbour while their own cloudlet still counts them. Corrections at the neighbour then find only the copies.
func (g *rig) copyAndCorrect(ctx context.Context, b blow) error {
	j := g.setOut(ctx, b)
	file, _ := g.export(ctx, j.home, j.party)
	g.operate(ctx, j.neighbour, http.MethodPut, "/v1/transfer", file)
	sleep.For(ctx, b.length)
	j.correct(ctx, 0)
	return nil
}

// operate repeats an operator's request until it succeeds.
func (g *rig) operate(ctx context.Context, s *station, method, path string, body []byte) []byte {
	for {
		status, answer, _ := g.exchange(ctx, method, s.process.URL+path, bearer(s.token()), bytes.NewReader(body))
		if status == http.StatusOK || !sleep.For(ctx, retryWait) {
			return answer
		}
	}
}

// export returns the lines of a cloudlet's export whose reporters begin with a prefix.
func (g *rig) export(ctx context.Context, s *station, prefix string) (file []byte, lines []history.Line) {
	for text := range bytes.Lines(g.operate(ctx, s, http.MethodGet, "/v1/export", nil)) {
		var line history.Line
		if json.Unmarshal(text, &line) == nil && strings.HasPrefix(line.Reporter, prefix) {
			file, lines = append(file, text...), append(lines, line)
		}
	}
	return file, lines
}

// readTravels records what the logs hold of the travellers, once every correction has reached its report.
func (g *rig) readTravels(ctx context.Context) {
	waiting, cancel := context.WithTimeout(ctx, g.patience())
	defer cancel()
	reading, cancel := context.WithTimeout(ctx, 2*g.patience())
	defer cancel()
	for g.travels {
		g.record.Lines = nil
		for _, s := range g.stations {
			if s.mirror != nil {
				_, lines := g.export(reading, s, traveller)
				g.record.Lines = append(g.record.Lines, lines...)
			}
		}
		if len(g.record.Unreplaced()) == 0 || !sleep.For(waiting, g.sweepEvery()) {
			return
		}
	}
}
