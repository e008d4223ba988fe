package torture

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/link/budget"
)

// One report in callEvery ticks that a life is in danger, and gives its id as the contact.
const callEvery = 47

// A call takes about callBytes of its link, and even a flood is promised one part in callShare of its budget.
const callBytes, callShare = 80, 12

// callSource is who sent a message or a row's call, and from where.
type callSource struct {
	Reporter   string            `json:"reporter"`
	Place      string            `json:"place"`
	Location   *history.Location `json:"location"`
	AtCloudlet bool              `json:"at_cloudlet"`
}

func (s callSource) recorded() history.CallSource {
	return history.CallSource{Reporter: s.Reporter, Place: s.Place, Pinned: s.Location != nil && !s.AtCloudlet}
}

type callRow struct {
	callSource
	ID       string `json:"id"`
	State    string `json:"state"`
	Version  int    `json:"version"`
	Conflict bool   `json:"conflict"`
	Owner    string `json:"owner"`
	Decision struct {
		Note string `json:"note"`
	} `json:"decision"`
	History []struct {
		callSource
		FiledElsewhere bool `json:"filed_elsewhere"`

		Producer string `json:"producer"`
		Seq      uint64 `json:"seq"`
		Contact  string `json:"contact"`
		More     int    `json:"more"`
		Decision struct {
			State string    `json:"state"`
			Note  string    `json:"note"`
			At    time.Time `json:"at"`
		} `json:"decision"`
	} `json:"history"`
}

type callLine struct {
	Producer string `json:"producer"`
	Count    int64  `json:"count"`
}

type callsPage struct {
	Waiting []callLine `json:"waiting"`
	Calls   []callRow  `json:"calls"`
	Next    string     `json:"next"`
	Counts  struct {
		Version int `json:"version"`
		Waiting int `json:"waiting"`
	} `json:"counts"`
}

// answerCalls acknowledges, closes and reopens scenes until ctx ends.
func (r *run) answerCalls(ctx context.Context) {
	var triage sync.WaitGroup
	defer triage.Wait()
	triage.Go(func() { r.triageCalls(ctx) })
	dice := r.dice(forCalls)
	for n := 0; sleep.For(ctx, r.sweepEvery()/2); n++ {
		r.decisions.RLock()
		var page callsPage
		if r.readers[n%len(r.readers)].get(ctx, "/v1/calls?state=all&limit=50", &page) == nil && page.dropRescues() > 0 {
			var row callRow
			state := []string{"open", "acknowledged", "closed"}[dice.IntN(3)]
			words := fmt.Sprint(state, " ", n)
			// A decision that changes nothing is not kept.
			if r.post(ctx, "/v1/calls/"+page.Calls[dice.IntN(len(page.Calls))].ID, words, map[string]string{"state": state, "by": author, "note": words}, &row) && row.Decision.Note == words {
				note(r, &r.record.CallDecisions, words)
			}
		}
		r.decisions.RUnlock()
	}
}

// awaitCallLines waits until no call waits for its link, their lines stop shrinking, or ctx ends.
func (r *run) awaitCallLines(ctx context.Context) {
	stalled := 2*r.epoch() + 10*time.Second
	for least, shrank := math.MaxInt, time.Now(); least > 0 && time.Since(shrank) < stalled && sleep.For(ctx, r.sweepEvery()/2); {
		var page callsPage
		if r.readers[0].get(ctx, "/v1/calls?limit=1", &page) == nil && page.Counts.Waiting < least && r.linksAreBusy(ctx, page) {
			least, shrank = page.Counts.Waiting, time.Now()
		}
	}
}

// linkUse is what a link has brought in the last epoch, and may.
type linkUse struct {
	Received int64 `json:"received_epoch"`
	Budget   int64 `json:"budget_bytes"`
}

// links returns each cloudlet's link, as far as the leader answers.
func (r *run) links(ctx context.Context) map[string]linkUse {
	links := map[string]linkUse{}
	for _, reader := range r.readers {
		var fleet struct {
			Cloudlets []struct {
				ID   string  `json:"id"`
				Link linkUse `json:"link"`
			} `json:"cloudlets"`
		}
		_ = reader.get(ctx, "/v1/status", &fleet) // only the leader knows the links
		for _, c := range fleet.Cloudlets {
			links[c.ID] = linkUse{max(links[c.ID].Received, c.Link.Received), max(links[c.ID].Budget, c.Link.Budget)}
		}
	}
	return links
}

// linksAreBusy reports whether each cloudlet at which calls wait has just sent at least about the share of its budget that a flood gets.
func (r *run) linksAreBusy(ctx context.Context, page callsPage) bool {
	links := r.links(ctx)
	return !slices.ContainsFunc(page.Waiting, func(line callLine) bool { return 16*links[line.Producer].Received <= links[line.Producer].Budget })
}

// timeForCalls is how long the last calls may take from now: patience, unless a link's budget cannot carry its line in that.
// Many reports are calls by their words alone, so the lines are the hub's, though none may exceed its cloudlet's reports.
func (r *run) timeForCalls(ctx context.Context) time.Duration {
	var page callsPage
	_ = r.readers[0].get(ctx, "/v1/calls?limit=1", &page) // without it, no line gets more time
	sent, links, most := map[string]int64{}, r.links(ctx), r.patience()
	for _, report := range r.record.Reports {
		sent[report.Cloudlet]++
	}
	for _, line := range page.Waiting {
		if allowed := links[line.Producer].Budget; allowed > 0 {
			windows := 1 + min(line.Count, sent[line.Producer])*callBytes*callShare/allowed
			most = max(most, time.Duration(windows)*budget.Window(r.epoch()))
		}
	}
	r.say.Printf("the calls have %v to come; these wait: %v", most, page.Waiting)
	return most
}

// readCalls records each hub's calls, once no more are coming.
func (r *run) readCalls(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.timeForCalls(ctx))
	defer cancel()
	r.awaitCallLines(ctx)
	if r.record.Attached { // The torture's own faults end with every cloudlet in the fleet.
		r.readShutOut(context.WithoutCancel(ctx))
	}
	r.awaitLaterWords(ctx)
	// A crowd's last calls wait for an epoch.
	quiet := r.epoch() + 5*time.Second + min(r.Slack, 5*time.Second)
	for version, since := -1, time.Now(); time.Since(since) < quiet && sleep.For(ctx, r.sweepEvery()/2); {
		var page callsPage
		if r.readers[0].get(ctx, "/v1/calls?limit=1", &page) != nil || page.Counts.Version != version {
			version, since = page.Counts.Version, time.Now()
		}
	}
	r.say.Print("reading every call at every hub")
	lists := map[*reader]history.CallList{}
	for _, reader := range r.readers {
		if list, err := reader.listCalls(context.WithoutCancel(ctx)); err != nil {
			r.say.Print("cannot list the calls: ", err)
		} else {
			lists[reader] = list
		}
	}
	r.requestTimeout = r.patience() // Nothing else is asking any more, and the views' pages are long.
	var readers sync.WaitGroup
	defer readers.Wait()
	for reader, list := range lists {
		readers.Go(func() { reader.recordCalls(context.WithoutCancel(ctx), list) })
	}
}

func (r *reader) recordCalls(ctx context.Context, list history.CallList) {
	var err error
	if list.Views, err = r.callViews(ctx); err != nil {
		list.Failure = err.Error()
	} else if err := r.listScenes(ctx, &list); err != nil {
		list.Failure = err.Error()
	}
	note(r.run, &r.record.CallLists, history.Reading[history.CallList]{Hub: r.hub.ID, At: time.Now(), Value: list})
}

func (r *run) readShutOut(ctx context.Context) {
	for _, reader := range r.readers {
		var fleet struct {
			Cloudlets []struct{ ID, State string } `json:"cloudlets"`
		}
		_ = reader.get(ctx, "/v1/status", &fleet) // without it, every cloudlet owes its calls
		for _, c := range fleet.Cloudlets {
			if (c.State == "retired" || c.State == "revoked") && !slices.Contains(r.record.ShutOut, c.ID) {
				r.record.ShutOut = append(r.record.ShutOut, c.ID)
			}
		}
	}
}

func (r *run) awaitLaterWords(ctx context.Context) {
	for awaited := true; awaited && sleep.For(ctx, r.sweepEvery()); {
		list, err := r.readers[0].listCalls(ctx)
		awaited = err != nil || r.record.AwaitsWords(history.Reading[history.CallList]{At: time.Now(), Value: list})
	}
}

func (r *reader) listCalls(ctx context.Context) (history.CallList, error) {
	list, err := r.listRows(ctx, "state=all")
	if err != nil {
		return list, err
	}
	doubtful, err := r.listRows(ctx, "state=all&kind=doubtful")
	list.Doubtful = doubtful.Histories
	return list, err
}

func (r *reader) listRows(ctx context.Context, query string) (history.CallList, error) {
	list := history.CallList{States: map[string]string{}, Histories: map[string][]history.CallPast{}}
	for first, after := true, ""; first || after != ""; first = false {
		var page callsPage
		if err := r.get(ctx, "/v1/calls?"+query+"&after="+after, &page); err != nil {
			return list, err
		}
		if first {
			list.Version = page.Counts.Version
		} else if list.Version != page.Counts.Version {
			list.Version = 0
		}
		for _, row := range page.Calls {
			list.States[row.ID] = row.State
			firstNote := len(list.Notes)
			for through := row.Version; through > 0; through -= max(len(row.History), 1) {
				if through < row.Version {
					row.History = nil
					if err := r.get(ctx, fmt.Sprintf("/v1/calls/%s?through=%d", row.ID, through), &row); err != nil {
						return list, err
					}
				}
				for _, past := range row.History {
					list.Histories[row.ID] = append(list.Histories[row.ID], history.CallPast{Producer: past.Producer, Seq: past.Seq, State: past.Decision.State, Contact: past.Contact, More: past.More, Note: past.Decision.Note, Decided: max(past.Decision.At.Unix(), 0)})
					switch {
					case past.Contact != "" && past.FiledElsewhere:
						list.Mentions = append(list.Mentions, history.CallMention{Row: row.ID, Contact: past.Contact, Plea: past.recorded(), Heading: row.recorded()})
					case past.Contact != "":
						list.Contacts = append(list.Contacts, past.Contact)
					case past.Decision.Note != "":
						if slices.Contains(list.Notes[firstNote:], past.Decision.Note) {
							list.Repeated = append(list.Repeated, past.Decision.Note)
						}
						list.Notes = append(list.Notes, past.Decision.Note)
					}
				}
			}
		}
		after = page.Next
	}
	return list, nil
}

// readReports records the texts of the reports behind one event, which the judge traces as it does sample texts.
func (r *reader) readReports(ctx context.Context, event string) {
	var page struct {
		history.Edition
		Event   string `json:"event"`
		Reports []struct {
			Text string `json:"text"`
		} `json:"reports"`
	}
	_ = r.get(ctx, "/v1/events/"+event+"/reports?limit=5", &page) // it is asked again
	for _, report := range page.Reports {
		hear(r, &r.record.Quotes, history.Quote{Edition: page.Edition, Event: page.Event, Text: report.Text})
	}
}
