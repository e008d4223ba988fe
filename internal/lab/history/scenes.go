package history

import (
	"reflect"
	"slices"
)

// CallScene is a scene as a hub lists it.
type CallScene struct {
	ID, Owner string
	// Calls are sorted.
	Calls []string
}

// Mission is a crew's confirmed report on some calls that a commander had given it.
type Mission struct {
	Crew, Report string
	// Foreign are the scenes that the crew was shown, and that it did not have.
	Foreign []string `json:",omitempty"`
	Rows    []MissionRow
}

// MissionRow is how a row stood after a crew's report, once it had all its messages.
type MissionRow struct {
	Call, State, Owner string
	// Reported means that the report covered it. WroteAgain means that its caller has written since the commander read it.
	Reported, WroteAgain bool
	// Others counts the decisions on it that were neither that commander's nor the crew's.
	Others int
}

// checkScenes wants each row that is not closed in just one scene, which has the owner of one of its rows, and the same scenes at each hub.
func (j *judge) checkScenes(r, first Reading[CallList]) {
	rows, isOneMoment := r.Value.Views[WholeList]
	if !isOneMoment || r.Value.Scenes == nil {
		return
	}
	scenes := map[string]int{}
	for _, s := range r.Value.Scenes {
		var owners []string
		for _, id := range s.Calls {
			if scenes[id]++; rows[id].State == "" || rows[id].State == "closed" {
				j.fail(Called, "%s has %s at %s, which is closed or is no row", s.ID, id, r.Hub)
			} else if rows[id].Owner != "" {
				owners = append(owners, rows[id].Owner)
			}
		}
		if j.verdict.Scenes++; len(owners)+len(s.Owner) > 0 && !slices.Contains(owners, s.Owner) {
			j.fail(Called, "%s has the owner %q at %s, and its calls have %q", s.ID, s.Owner, r.Hub, owners)
		}
	}
	for id, row := range rows {
		if row.State != "closed" && scenes[id] != 1 {
			j.fail(Called, "%s is in %d scenes at %s", id, scenes[id], r.Hub)
		}
	}
	byID := func(list []CallScene) map[string]CallScene {
		all := map[string]CallScene{}
		for _, s := range list {
			all[s.ID] = s
		}
		return all
	}
	if first.Value.Scenes != nil && reflect.DeepEqual(rows, first.Value.Views[WholeList]) && !reflect.DeepEqual(byID(r.Value.Scenes), byID(first.Value.Scenes)) {
		j.fail(Called, "%s and %s make different scenes of the same calls", r.Hub, first.Hub)
	}
}

// checkMissions lets a rescue close only what both the crew and a commander have read, and wants any other danger to stand.
func (j *judge) checkMissions() {
	for _, r := range j.whole.Missions {
		m := r.Value
		if len(m.Foreign) > 0 {
			j.fail(Called, "%s was shown the scenes %v, which it does not have", m.Crew, m.Foreign)
		}
		for _, row := range m.Rows {
			if row.Others > 0 {
				continue
			}
			state, owner := "acknowledged", m.Crew
			switch {
			case row.Reported && m.Report == "nobody-found":
				state, owner = "open", ""
			case row.WroteAgain:
				state = "open"
			case row.Reported:
				state = "closed"
			}
			if !row.Reported && !row.WroteAgain {
				j.fail(Called, "%s reported %s, and that spared %s, which had no news", m.Crew, m.Report, row.Call)
			} else if j.verdict.Missions++; row.State != state || row.Owner != owner {
				j.fail(Called, "after %s reported %s, %s has %+v at %s, and not %s with the owner %q", m.Crew, m.Report, r.Hub, row, clock(r.At), state, owner)
			}
		}
	}
}
