package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"crest/internal/hub/ledger"
	"crest/internal/hub/steward"
	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

// listedMember is a cloudlet of the fleet, with its site in degrees.
type listedMember struct {
	ledger.Member
	Location *ranking.Location `json:"location"`
	// ReplacedKeys are the others that it has had since it was last revoked. Any of them may have signed a bundle.
	ReplacedKeys []string `json:"replaced_keys,omitempty"`
	// Mirrored means that it had a mirror when it was last counted.
	Mirrored bool `json:"mirrored,omitempty"`
	// Health is nil unless the leading hub has heard it.
	Health *cloudletHealth `json:"health,omitempty"`
}

func listMember(m ledger.Member) listedMember {
	return listedMember{Member: m, Location: locationOf(m.Site)}
}

func (s *server) getFleet(w http.ResponseWriter, r *http.Request) error {
	list, marks, words := []listedMember{}, s.Ledger.Marks(), map[string]steward.Word{}
	if s.Cloudlets.Words != nil {
		words = s.Cloudlets.Words(r.Context())
	}
	keys := s.Ledger.Keys()
	for _, m := range s.Ledger.Fleet() {
		listed := listMember(m)
		listed.ReplacedKeys = slices.DeleteFunc(keys[m.ID], func(key string) bool { return key == m.PublicKey })
		listed.Mirrored, listed.Health = marks[m.ID].Mirrored, healthOf(words[m.ID])
		list = append(list, listed)
	}
	return writeJSON(w, http.StatusOK, map[string][]listedMember{"cloudlets": list})
}

// enrol answers with all that the cloudlet needs beside its own key.
func (s *server) enrol(w http.ResponseWriter, r *http.Request) error {
	var written struct {
		fleet.Enrolment
		Lat *float64 `json:"lat"`
		Lon *float64 `json:"lon"`
	}
	if err := readJSON(w, r, &written); err != nil {
		return err
	}
	asked := written.Enrolment
	halfASite := asked.SetSite(written.Lat, written.Lon)
	// The leading hub is sure to know the last step's rules, so it need only send changes to them.
	_, _, current := s.Ledger.Head()
	epoch := current.Settings.Epoch()
	uplink, unfit := asked.UplinkAmong(s.spenders(), epoch)
	if err := cmp.Or(asked.Validate(), halfASite, unfit, config.CheckPublicKey(asked.PublicKey)); err != nil {
		return fail(http.StatusBadRequest, "%v", err)
	}
	if len(s.Ledger.Fleet()) == 0 {
		return fail(http.StatusServiceUnavailable, "the hubs have not yet chosen a leader for the first time; try again")
	}
	e := ledger.Enrolment{Act: s.act(r, asked.By, asked.Note), Replace: asked.Replace}
	e.Enrolled = config.Enrolled{ID: asked.ID, Name: asked.Name, PublicKey: asked.PublicKey, Uplink: uplink}
	if asked.HasSite() {
		e.Site = new(geo.FromDegrees(asked.Lat, asked.Lon))
	}
	member, err := s.ledgerFor(r).Enrol(e)
	if errors.Is(err, ledger.ErrEnrolled) {
		return fail(http.StatusConflict, "%v", err)
	}
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]any{"cloudlet": listMember(member), "hub_keys": s.Admin.HubKeys, "dial": s.Admin.Dial, "form": s.Admin.Form, "release_key": s.Admin.ReleaseKey, "cluster": s.identity().ID, "rules": current.WithoutDistricts()})
}

// spenders returns the fleet with the budgets that may still be spent.
func (s *server) spenders() (all []config.Enrolled) {
	for _, m := range s.Ledger.Fleet() {
		m.BudgetBytes = m.Spends()
		all = append(all, m.Enrolled)
	}
	return all
}

// memberID returns the ID in a request's path, if the fleet has that cloudlet.
func (s *server) memberID(r *http.Request) (string, error) {
	id := r.PathValue("id")
	if _, known := s.Ledger.Member(id); !known {
		return "", fail(http.StatusNotFound, "the fleet has no cloudlet %q; `crest fleet` lists them", id)
	}
	return id, nil
}

func (s *server) retire(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		decision
		FromEpoch int64 `json:"from_epoch"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	id, err := s.memberID(r)
	if err != nil {
		return err
	}
	member, err := s.ledgerFor(r).Retire(ledger.Retirement{Cloudlet: id, Act: s.act(r, asked.By, asked.Note), FromEpoch: asked.FromEpoch})
	if err != nil {
		return err
	}
	if s.TellRetired != nil {
		s.TellRetired(r.Context(), member)
	}
	return writeJSON(w, http.StatusOK, listMember(member))
}

// decision is the body of an operator's decision about a cloudlet.
type decision struct {
	By   string `json:"by"`
	Note string `json:"note"`
}

func (s *server) acceptLoss(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		decision
		Follows *int `json:"follows"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	loss, err := s.ledgerFor(r).AcceptLoss(ledger.Loss{Cloudlet: r.PathValue("id"), By: holderOf(r).Author(asked.By), Note: asked.Note, At: s.Now(), Follows: asked.Follows})
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, loss)
}

func (s *server) getLosses(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string][]ledger.Loss{"losses": s.Ledger.Losses()})
}

func (s *server) revoke(w http.ResponseWriter, r *http.Request) error {
	var asked decision
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	id, err := s.memberID(r)
	if err != nil {
		return err
	}
	revocation, err := s.ledgerFor(r).Revoke(ledger.Revocation{Cloudlet: id, By: holderOf(r).Author(asked.By), Note: asked.Note, At: s.Now()})
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, revocation)
}

func (s *server) getRevocations(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, map[string][]ledger.Revocation{"revocations": s.Ledger.Revocations()})
}
