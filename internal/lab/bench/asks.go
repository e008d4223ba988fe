package bench

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/sleep"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/rehearsal"
)

// asked is what a commander asked for beyond the ranking.
type asked struct {
	pages   []reportsPage
	answers []answerOnDemand
}

type reportsPage struct {
	Event    string
	Epoch    int64
	Revision int
	Total    int
	Complete bool
	Reports  []struct {
		Producer, Reporter string
		Seq                uint64
	}
	took time.Duration
}

type answerOnDemand struct {
	*ranking.Ranking
	// flags ask crest rank the same, unless it goes unchecked.
	flags     []string
	unchecked bool
	beforeCut bool
	took      time.Duration
}

// askMore is one commander. In each timed epoch it reads three events' reports, asks for a
// ranking on demand, and asks for another a tenth of the epoch, or at most 2 s, before the cut.
func (r *run) askMore(ctx context.Context, reader *rehearsal.Reader, rec *record) (a asked, failures []string) {
	var queries []url.Values
	rank := func(turn int, beforeCut bool) error {
		answer, err := r.askFor(ctx, reader, rec, queries[turn%len(queries)])
		if answer.beforeCut = beforeCut; err == nil {
			a.answers = append(a.answers, answer)
		}
		return err
	}
	for i, e := range rec.timed() {
		sleep.Until(ctx, rec.end(e.Number-1).Add(r.Epoch/10))
		latest, err := reader.Latest(ctx)
		if err != nil || len(latest.Events) == 0 {
			continue // the ranking's own checks say so
		}
		if queries == nil {
			queries = r.queriesAbout(latest)
		}
		for n := range min(3, len(latest.Events)) {
			page, began := reportsPage{}, time.Now()
			id := latest.Events[n*(len(latest.Events)-1)/2].ID
			if err := getJSON(ctx, reader, "/v1/events/"+id+"/reports", &page); err != nil {
				failures = append(failures, fmt.Sprintf("asking for the reports of %s: %v", id, err))
				continue
			}
			page.took = time.Since(began)
			a.pages = append(a.pages, page)
		}
		err = rank(i, false)
		if last := rec.end(e.Number).Add(-min(r.Epoch/10, 2*time.Second)); time.Now().Before(last) && sleep.Until(ctx, last) {
			err = errors.Join(err, rank(i+len(queries)/2, true))
		}
		if err != nil {
			failures = append(failures, err.Error())
		}
	}
	return a, failures
}

func (r *run) askFor(ctx context.Context, reader *rehearsal.Reader, rec *record, q url.Values) (answer answerOnDemand, _ error) {
	began := time.Now()
	if err := getJSON(ctx, reader, "/v1/rankings/latest?"+q.Encode(), &answer.Ranking); err != nil {
		return answer, fmt.Errorf("asking for %s: %w", q.Encode(), err)
	}
	answer.took, answer.flags = time.Since(began), []string{"--kind=" + q.Get("kind"), "--bbox=" + q.Get("bbox"), "--top=" + q.Get("k")}
	r.say.Printf("on demand, %.1f s before a cut: %s after %.2f s, %d events, %d missing",
		rec.end(rec.epochOf(began)).Sub(began).Seconds(), answer.Query, answer.took.Seconds(), len(answer.Events), len(answer.Missing))
	return answer, nil
}

// askAtOnce is a crowd of commanders, early in each timed epoch. Each seventh wants a kind, and the others the ground around a cloudlet.
func (r *run) askAtOnce(ctx context.Context, reader *rehearsal.Reader, rec *record) (a asked, failures []string) {
	var mu sync.Mutex
	var crowd sync.WaitGroup
	kinds := rules.Default().Lexicon.Kinds
	for _, e := range rec.timed() {
		sleep.Until(ctx, rec.end(e.Number-1).Add(r.Epoch/10))
		for n := range r.Crowd {
			q := r.around(n*len(r.fleet.Producers)/r.Crowd, 0.02+0.08*float64(n)/float64(r.Crowd))
			if n%7 == 6 {
				q = url.Values{"kind": {kinds[n/7%len(kinds)].Name}}
			}
			crowd.Go(func() {
				answer, err := r.askFor(ctx, reader, rec, q)
				mu.Lock()
				defer mu.Unlock()
				if answer.unchecked = n%8 != 0; err != nil {
					failures = append(failures, err.Error())
				} else {
					a.answers = append(a.answers, answer)
				}
			})
		}
	}
	crowd.Wait()
	return a, failures
}

// around returns the query for so many degrees each way from a cloudlet.
func (r *run) around(cloudlet int, reach float64) url.Values {
	at := r.fleet.Producers[cloudlet]
	return url.Values{"bbox": {fmt.Sprintf("%.4f,%.4f,%.4f,%.4f", at.Lon-reach, at.Lat-reach, at.Lon+reach, at.Lat+reach)}}
}

// queriesAbout returns a longer ranking, a kind, 10 km around a cloudlet, and a much longer ranking.
func (r *run) queriesAbout(latest *ranking.Ranking) []url.Values {
	return []url.Values{
		{"k": {strconv.Itoa(4 * r.K)}},
		{"kind": {latest.Events[len(latest.Events)-1].Kind}},
		r.around(int(r.Seed%uint64(len(r.fleet.Producers))), 0.05),
		{"k": {strconv.Itoa(8 * r.K)}},
	}
}

// checkAnswers compares each ranking on demand with that of crest rank, which runs once for each query.
func (p *product) checkAnswers(ctx context.Context, rec *record) error {
	outputs := map[string][]byte{}
	for _, answer := range slices.DeleteFunc(slices.Clone(rec.answers), func(a answerOnDemand) bool { return a.unchecked }) {
		of := rec.central[revisionKey{answer.Epoch, answer.Revision}]
		if of == nil {
			return fmt.Errorf("the answer to %s names a ranking that /v1/steps lacks", answer.Query)
		}
		args := slices.Concat([]string{"rank", p.path(reportsFile), "--steps", p.path(stepsFile)}, p.flags, answer.flags)
		for _, producer := range of.Producers {
			if !slices.Contains(answer.Producers, producer) {
				args = append(args, "--without="+producer.ID)
			}
		}
		command, diff := strings.Join(args, " "), "it prints none"
		if outputs[command] == nil {
			out, err := p.command(ctx, args...)
			if outputs[command] = out; err != nil {
				return err
			}
		}
		for line := range bytes.Lines(outputs[command]) {
			var want ranking.Ranking
			if json.Unmarshal(line, &want) == nil && want.Epoch == answer.Epoch && want.Revision == answer.Revision {
				want.Missing = answer.Missing // crest rank is not told why and since when
				diff = difference(answer.Ranking, &want)
			}
		}
		for _, v := range rec.checkFleet(answer.Ranking) {
			diff += "; " + v
		}
		if diff != "" {
			rec.failures = append(rec.failures, fmt.Sprintf("epoch %d: the answer to %s differs from crest rank: %s", answer.Epoch, answer.Query, diff))
		}
	}
	return nil
}

// checkPages wants a page to hold only reports that the labels of crest rank give to its event, and a complete one to count them all.
func (r *record) checkPages(labelsPath string) error {
	file, err := os.Open(labelsPath)
	if err != nil {
		return err
	}
	defer file.Close()
	labels := map[eventKey]map[reportKey]bool{}
	for _, page := range r.pages {
		labels[eventKey{page.Epoch, page.Event}] = map[reportKey]bool{}
	}
	for rows := csv.NewReader(file); ; {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("the labels of crest rank: %w", err)
		}
		if epoch, _ := strconv.ParseInt(row[0], 10, 64); labels[eventKey{epoch, row[3]}] != nil {
			labels[eventKey{epoch, row[3]}][reportKey{row[1], row[2]}] = true
		}
	}
	for _, page := range r.pages {
		counted, traced := labels[eventKey{page.Epoch, page.Event}], 0
		for _, shown := range page.Reports {
			for label := range counted {
				if label.producer == shown.Producer && xxhash.Sum64String(shown.Reporter+"\x00"+label.id) == r.receipts[shown.Producer][shown.Seq].identity {
					traced++
				}
			}
		}
		// The labels of an epoch's revisions cannot be told apart.
		whole := page.Complete && page.Revision == 1
		if traced != len(page.Reports) || whole && (traced == 0 || page.Total != len(counted)) {
			r.failures = append(r.failures, fmt.Sprintf("epoch %d: the page of %s shows %d reports of %d, and crest rank counts %d of them, of %d",
				page.Epoch, page.Event, len(page.Reports), page.Total, traced, len(counted)))
		}
	}
	return nil
}

func (r *record) addAsked(m *metrics) {
	if len(r.pages)+len(r.answers) == 0 {
		return
	}
	var pages, answers, beforeCut []time.Duration
	partial := 0
	for _, page := range r.pages {
		if pages = append(pages, page.took); !page.Complete {
			partial++
		}
	}
	m.spread("reports_page", pages, time.Second, "s")
	m.count("reports_pages_partial", partial)
	partial = 0
	for _, answer := range r.answers {
		if answer.beforeCut {
			beforeCut = append(beforeCut, answer.took)
		} else {
			answers = append(answers, answer.took)
		}
		if !answer.Complete {
			partial++
		}
	}
	m.spread("on_demand", answers, time.Second, "s")
	m.spread("on_demand_before_cut", beforeCut, time.Second, "s")
	m.count("on_demand_partial", partial)
}
