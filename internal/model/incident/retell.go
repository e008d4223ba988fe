package incident

import (
	"slices"
	"time"
)

// Retold returns handlings from which a record that has nothing else gets the same incident under an ID, with all that people have said of it.
// Where merges, splits or returns have had a part in how it stands, a last one at a time makes up for those.
func (in *Incident) Retold(id string, about Subject, now time.Time) (all []Handling) {
	for _, step := range in.History {
		if step.What == Handled {
			h := step.Handling
			h.Events, h.About, h.Review = []string{id}, nil, nil
			all = append(all, h)
		}
	}
	if len(all) == 0 {
		return nil
	}
	about.EarlierSteps = in.Version - len(all) // So no version comes twice.
	all[0].About = &about
	told := (&Record{Handlings: all, PresentID: func(event string) string { return event }}).All()[0]
	hasItsTeams := told.Owner == in.Owner && told.Ticket == in.Ticket && slices.Equal(told.Charges, in.Charges)
	if id == in.ID && hasItsTeams && told.Status == in.Status && told.Pinned == in.Pinned && told.Verified == in.Verified {
		return all
	}
	at := slices.MaxFunc([]time.Time{now.UTC(), all[len(all)-1].At.Add(time.Microsecond)}, time.Time.Compare)
	last := Handling{
		Events: []string{id}, Status: in.Status, Owner: &in.Owner, Ticket: &in.Ticket, Pinned: &in.Pinned, Verified: &in.Verified,
		Note: "So it stood when the last operation ended.", By: "crest", At: at,
	}
	if id != in.ID {
		last.Note = "It was a part of " + in.ID + " when the last operation ended, and so that stood."
	}
	if in.Charges != nil {
		last.About = &Subject{Description: about.Description, Charges: in.Charges}
	}
	return append(all, last)
}
