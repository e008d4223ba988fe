package api

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"crest/internal/base/durable"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
)

// summary is the part of the status that a stream sends at every pulse.
type summary struct {
	// Now lets a reader judge a ranking's age by the hub's clock and not its own.
	Now     time.Time `json:"now"`
	EpochMs int64     `json:"epoch_ms"`
	Window  int       `json:"window"`
	// Weights names those of the latest ranking, and NextWeights any others that are to follow.
	Weights     string `json:"weights"`
	NextWeights string `json:"next_weights,omitempty"`
	// Latest is nil before the first ranking.
	Latest *edition `json:"latest"`
	// Changes is the seq of the newest announcement.
	Changes uint64 `json:"changes"`
	// Rulings, Hidings and Handlings count those decisions, so that a board sees another's at once.
	Rulings   int              `json:"rulings"`
	Hidings   int              `json:"hidings"`
	Handlings int              `json:"handlings"`
	Waiting   []waitingRuling  `json:"waiting"`
	Calls     callCounts       `json:"calls"`
	Troubles  []health.Trouble `json:"troubles"`
	// Cluster is the cluster's ID, and Drill means that its events are an exercise.
	Cluster string `json:"cluster"`
	Drill   bool   `json:"drill"`
	// Operation is the name of the running one. A cluster's first has none.
	Operation string `json:"operation"`
	Freshness
	Hubs map[string]string `json:"hubs"`
}

type edition struct {
	Epoch    int64  `json:"epoch"`
	Revision int    `json:"revision"`
	Complete bool   `json:"complete"`
	Coverage string `json:"coverage"`
}

func (s *server) summary(latest *ranking.Ranking, reader access.Holder, troubles []health.Trouble) summary {
	settings := s.Ledger.FirstRules().Settings
	now := summary{
		Now: s.Now().UTC(), EpochMs: settings.EpochMs, Window: settings.Window,
		Freshness: s.freshness(s.hubState()), Hubs: map[string]string{}, Troubles: troubles,
	}
	newest, _ := s.Ledger.NewestRules()
	now.Rulings, now.Hidings, now.Waiting = len(newest.Rulings), len(s.Ledger.Hidings()), waitingRulings(newest, latest, reader.Role.Redacted())
	if len(now.Waiting) > 0 && !reader.Districts.All() {
		isOwn := s.eventsOf(reader.Districts)
		now.Waiting = slices.DeleteFunc(now.Waiting, func(r waitingRuling) bool { return !slices.ContainsFunc(r.Events, isOwn) })
	}
	now.Calls, _ = s.countCallsIn(reader.Districts)
	now.Handlings = s.Ledger.Handlings()
	cluster := s.identity()
	now.Cluster, now.Drill, now.Operation = cluster.ID, cluster.Drill, s.Ledger.Operation().Name
	maps.Copy(now.Hubs, s.HubURLs)
	if now.Weights = newest.Lexicon.WeightSet(); latest != nil {
		if inForce := s.Ledger.RulesFor(latest.Epoch).Lexicon.WeightSet(); inForce != now.Weights {
			now.Weights, now.NextWeights = inForce, now.Weights
		}
		now.Latest = &edition{latest.Epoch, latest.Revision, latest.Complete, coverage(latest)}
	}
	now.Changes = s.Ledger.LastChange()
	return now
}

type status struct {
	summary
	Holder      access.Holder `json:"holder"`
	Disk        *disk         `json:"disk"`
	ClockSkewMs int64         `json:"clock_skew_ms"`
	ClockState
	// Facts counts the changes to the ledger, so that hubs without a leader can be compared.
	Facts uint64 `json:"facts"`
	// Damage is there while the ledger has damage that no other hub has mended.
	Damage string `json:"damage,omitempty"`
	// Failure is there for a while after a step has failed at this hub.
	Failure *ranking.Failure `json:"failure,omitempty"`
	Backlog ranking.Backlog  `json:"backlog"`
	// LateEvents is how many /v1/late lists.
	LateEvents int              `json:"late_events"`
	Cloudlets  []cloudletStatus `json:"cloudlets"`
}

func (s *server) getStatus(r *http.Request) (any, error) {
	s.awaitCounts(r.Context())
	latest := s.Ledger.Latest()
	return status{s.summary(latest, holderOf(r), s.troubles()), holderOf(r), s.disk(), s.clockSkew().Milliseconds(), s.clockState(), s.Ledger.Facts(), s.damage(), s.failure(), s.backlog(), len(s.Ledger.OpenLate()), s.cloudlets(latest)}, nil
}

func (s *server) troubles() []health.Trouble {
	all := []health.Trouble{}
	if s.Troubles != nil {
		all = append(all, s.Troubles()...)
	}
	if !s.Provisional {
		all = append(append(all, s.webhookTroubles()...), s.blindTokens()...)
	}
	return all
}

func (s *server) damage() string {
	if err := s.Ledger.Damage(); err != nil {
		return err.Error()
	}
	return ""
}

func (s *server) failure() *ranking.Failure {
	if s.Failure == nil {
		return nil
	}
	return s.Failure(s.Now())
}

func (s *server) backlog() ranking.Backlog {
	backlog := s.Ledger.Backlog()
	backlog.Cloudlets = append([]ranking.Uncounted{}, backlog.Cloudlets...)
	return backlog
}

type disk struct {
	FreeBytes  int64 `json:"free_bytes"`
	TotalBytes int64 `json:"total_bytes"`
}

// disk returns nil if the disk cannot be measured.
func (s *server) disk() *disk {
	if free, total := durable.Space(s.Dir); total > 0 {
		return &disk{free, total}
	}
	return nil
}

// The states of a cloudlet, besides the reasons for being missing.
const (
	counted = "counted"
	awaited = "awaited" // no ranking has had to name it yet
	retired = "retired"
	revoked = "revoked"
)

type cloudletStatus struct {
	ID    string `json:"id"`
	Name  string `json:"name,omitempty"`
	State string `json:"state"`
	// BacklogEpochs is for how many epochs in a row it has been missing.
	BacklogEpochs int64 `json:"backlog_epochs"`
	BudgetBytes   int64 `json:"budget_bytes"`
	// Link is nil at a hub that does not lead.
	Link *linkStatus `json:"link"`
}

type linkStatus struct {
	Up       bool  `json:"up"`
	SilentMs int64 `json:"silent_ms"`
	Limited  int64 `json:"limited"`
	link.Usage
}

func (s *server) cloudlets(latest *ranking.Ranking) []cloudletStatus {
	links, states := s.links(), s.cloudletStates(latest)
	fleet := s.Ledger.Fleet()
	list := make([]cloudletStatus, len(fleet))
	for i, member := range fleet {
		c := states[member.ID]
		c.ID, c.Name, c.State, c.BudgetBytes = member.ID, member.Name, s.stateOf(member, c.State), member.BudgetBytes
		if l, ok := links[member.ID]; ok {
			c.Link = &linkStatus{l.Up, l.SilentFor.Milliseconds(), l.Limited, l.Usage}
		}
		list[i] = c
	}
	return list
}

// cloudletStates gives the state and backlog of each cloudlet that a ranking names.
func (s *server) cloudletStates(r *ranking.Ranking) map[string]cloudletStatus {
	if r == nil {
		return nil
	}
	states := make(map[string]cloudletStatus, len(r.Producers)+len(r.Missing))
	for _, p := range r.Producers {
		states[p.ID] = cloudletStatus{State: counted}
	}
	epoch := s.Ledger.FirstRules().Settings.Epoch()
	for _, m := range r.Missing {
		states[m.ID] = cloudletStatus{State: string(m.Reason), BacklogEpochs: int64(max(r.EndsAt.Sub(m.Since), 0)/epoch) + 1}
	}
	return states
}

// hasLeft is false for a cloudlet that is to retire later.
func (s *server) hasLeft(member ledger.Member) bool {
	return member.RetiredBy(s.Ledger.FirstRules().Settings.EpochOf(s.Now()))
}

func (s *server) stateOf(member ledger.Member, inRanking string) string {
	switch {
	case s.hasLeft(member):
		return retired
	case member.Revoked:
		return revoked
	case inRanking == "":
		return awaited
	}
	return inRanking
}
