package operations

import (
	"crest/internal/model/operation"
)

// List describes every operation, the oldest first.
func (s *Service) List() (all []operation.Listed) {
	list := s.Ledger.Operations()
	for i, o := range list {
		shown := operation.Listed{Name: o.Title(), Drill: o.Drill, State: "ended", StartedBy: o.By, Unreached: []string{}}
		if o.ID != 0 {
			shown.Started = o.ID.Time()
		}
		if i < len(list)-1 {
			shown.Ended = list[i+1].ID.Time()
		} else {
			shown.State, shown.Unreached = "running", s.yetToFollow(o.ID)
		}
		if o.IsPurged() {
			shown.State, shown.Purged, shown.PurgedBy, shown.Unreached = "purged", operation.ID(o.Purged.At).Time(), o.Purged.By, s.yetToErase(o.ID)
		}
		all = append(all, shown)
	}
	return all
}

// yetToFollow names the cloudlets in service that are not known to work in an operation.
func (s *Service) yetToFollow(id operation.ID) []string {
	ids, progress, epoch := []string{}, s.Ledger.Progress(), s.Ledger.FirstRules().Settings.EpochOf(s.Clock.Now())
	for _, m := range s.Ledger.Fleet() {
		if progress[operation.CloudletNode(m.ID)].Running < id && !m.Revoked && !m.RetiredBy(epoch) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func hubNode(id string) string    { return "hub " + id }
func mirrorNode(id string) string { return "mirror of " + id }
