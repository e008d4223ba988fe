package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"time"

	"crest/internal/lab/history"
	"crest/internal/model/call"
)

type sceneRow struct {
	history.CallScene
	Teams      []string
	Households []callRow
	Nearby     []struct{ Owner string }
}

type scenesPage struct {
	Scenes []sceneRow
	Next   string
}

// teams are those that a commander who has read the scene knows of.
func (s sceneRow) teams() []string {
	teams := append(slices.Clone(s.Teams), s.Owner)
	for _, near := range s.Nearby {
		teams = append(teams, near.Owner)
	}
	return teams
}

func sightsOf(rows []callRow) (seen []call.Sight) {
	for _, row := range rows {
		seen = append(seen, call.Sight{ID: row.ID, Seen: row.Version})
	}
	return seen
}

// assignGravestScene sends a team to the gravest scene that nobody has.
func (r *run) assignGravestScene(ctx context.Context, reader *reader, n int) {
	var page scenesPage
	if reader.get(ctx, "/v1/scenes?show=unowned&limit=1&households=20", &page) != nil || len(page.Scenes) == 0 {
		return
	}
	s, words := page.Scenes[0], fmt.Sprint("boat ", n)
	if rows := (callsPage{Calls: s.Households}); rows.dropRescues() > 0 {
		decision := map[string]any{"calls": sightsOf(rows.Calls), "owner": words, "despite": s.teams(), "by": author, "note": words}
		if r.post(ctx, "/v1/scenes/"+s.ID, words, decision, new(any)) {
			note(r, &r.record.CallDecisions, words)
		}
	}
}

// listScenes adds a hub's scenes to a list, unless the rows have changed since its Views.
func (r *reader) listScenes(ctx context.Context, list *history.CallList) error {
	for first, after := true, ""; first || after != ""; first = false {
		var page scenesPage
		if err := r.get(ctx, "/v1/scenes?limit=100&after="+after, &page); err != nil {
			return err
		}
		for _, s := range page.Scenes {
			slices.Sort(s.Calls)
			list.Scenes = append(list.Scenes, s.CallScene)
		}
		after = page.Next
	}
	var since callCopy
	if status := since.read(ctx, r, "since="+fmt.Sprint(r.calls.version)); status != http.StatusOK || since.version != r.calls.version {
		r.say.Printf("the calls at %s did not stand still, so their scenes are not compared", r.hub.ID)
		list.Scenes = nil
	} else if list.Scenes == nil {
		list.Scenes = []history.CallScene{}
	}
	return nil
}

// byCrew has a second traveller call, and a commander give both calls to a crew. The second then writes again, perhaps behind a cut,
// and the crew reports on what it reads.
func (r rescue) byCrew(ctx context.Context) {
	second, word := r.report(1), r.report(1)
	second.Call, word.ID = true, word.ID+".2"
	r.deliver(ctx, r.home.desk, second, plainly)
	writer := r
	writer.call = fmt.Sprintf("C-%s-%d", second.Cloudlet, second.Seq())
	callers, crew := []rescue{r, writer}, "Crew "+r.party
	token, isSent := r.sendCrew(ctx, crew, callers)
	if !isSent {
		return
	}
	chance := crc32.ChecksumIEEE([]byte(r.party))
	shape, isCut := r.home.shape, chance%3 == 0
	if cut(&shape); isCut {
		r.home.links.Set(shape)
	}
	r.deliver(ctx, r.home.desk, word, plainly)
	if chance%3 == 1 {
		writer.awaitAtHub(ctx, func(row callRow) bool { return row.shows(word) })
	}
	mission := history.Mission{Crew: crew, Report: []string{"rescued", "rescued", "nobody-found"}[chance/3%3]}
	covered := r.reportAsCrew(ctx, token, callers, &mission)
	if r.home.links.Set(r.home.shape); len(covered) == 0 {
		callers = nil // What the crew was shown is judged all the same.
	}
	for _, caller := range callers {
		reported, wroteAgain := slices.Contains(covered, caller.call), caller.call == writer.call
		row, isWhole := caller.awaitAtHub(ctx, func(row callRow) bool {
			return row.hasNote(r.hubNote()) && (!reported || row.hasNote(r.siteNote())) && (!wroteAgain || row.shows(word))
		})
		if isWhole {
			others := slices.DeleteFunc(row.notes(), func(note string) bool { return note == r.hubNote() || note == r.siteNote() })
			mission.Rows = append(mission.Rows, history.MissionRow{Call: row.ID, State: row.State, Owner: row.Owner, Reported: reported, WroteAgain: wroteAgain, Others: len(others)})
		}
	}
	note(r.run, &r.record.Missions, history.Reading[history.Mission]{Hub: r.readers[0].hub.ID, At: time.Now(), Value: mission})
}

// sendCrew makes a crew's token, and gives it the callers' rows.
func (r rescue) sendCrew(ctx context.Context, crew string, callers []rescue) (token string, isSent bool) {
	var rows []callRow
	var teams []string
	for _, caller := range callers {
		var s sceneRow
		row, arrived := caller.awaitAtHub(ctx, func(callRow) bool { return true })
		if !arrived || r.readers[0].get(ctx, "/v1/scenes/"+row.ID, &s) != nil {
			return "", false
		}
		rows, teams = append(rows, row), append(teams, s.teams()...)
	}
	var made struct{ Token string }
	var coverage struct{ Covered []string }
	decision := map[string]any{"calls": sightsOf(rows), "state": "acknowledged", "owner": crew, "despite": teams, "by": author, "note": r.hubNote()}
	isSent = r.post(ctx, "/v1/tokens", crew, map[string]string{"name": crew, "role": "crew", "by": author}, &made) && r.post(ctx, "/v1/scenes/"+r.call, r.hubNote(), decision, &coverage)
	return made.Token, isSent && len(coverage.Covered) == len(rows)
}

// reportAsCrew reads at one hub and reports at the next, and returns the rows that the report covered.
func (r rescue) reportAsCrew(ctx context.Context, token string, callers []rescue, mission *history.Mission) []string {
	turn := 0
	ask := func(method, path string, body []byte, answer any) bool {
		for ; r.goesOn(ctx); turn++ {
			header := bearer(token)
			header.Set("Idempotency-Key", r.siteNote())
			status, data, _ := r.exchange(ctx, method, r.readers[turn%len(r.readers)].hub.URL+path, header, bytes.NewReader(body))
			if mayLag := status == 0 || status == http.StatusUnauthorized || status >= http.StatusInternalServerError; !mayLag {
				turn++
				return status == http.StatusOK && json.Unmarshal(data, answer) == nil
			}
		}
		return false
	}
	var page scenesPage
	var own []callRow
	ask(http.MethodGet, "/v1/scenes?households=1000", nil, &page)
	for _, s := range page.Scenes {
		if s.Owner != mission.Crew && !slices.Contains(s.Teams, mission.Crew) {
			mission.Foreign = append(mission.Foreign, s.ID)
		}
		for _, row := range s.Households {
			if slices.ContainsFunc(callers, func(caller rescue) bool { return caller.call == row.ID }) {
				own = append(own, row)
			}
		}
	}
	var coverage struct{ Covered []string }
	body, _ := json.Marshal(map[string]any{"calls": sightsOf(own), "report": mission.Report, "note": r.siteNote()}) // it holds only plain values
	if len(own) > 0 && ask(http.MethodPost, "/v1/scenes/"+own[0].ID, body, &coverage) {
		note(r.run, &r.record.CallDecisions, r.siteNote())
	}
	return coverage.Covered
}
