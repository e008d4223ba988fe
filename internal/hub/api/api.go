package api

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/board"
	"crest/internal/hub/calls"
	"crest/internal/hub/gallery"
	"crest/internal/hub/inquiry"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/health"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/photo"
)

// Gallery holds the photos and sample texts of events. PhotosIn is called for
// every ranked event on every read, so it must answer from memory.
type Gallery interface {
	// Photos returns the IDs of an event's previews now, and PhotosIn those
	// that belong in a ranking.
	Photos(event uint64) []string
	PhotosIn(r *ranking.Ranking, event uint64) []string
	// Preview returns gallery.ErrNotFound for an unknown ID.
	Preview(id string) (data []byte, contentType string, err error)
	Samples(event uint64) []gallery.Sample
	SamplesIn(r *ranking.Ranking, event uint64) []gallery.Sample
	// RequestFull has a preview's full-size photo fetched, and Full says how far it has come.
	RequestFull(id string, at time.Time) error
	Full(id string) (gallery.Full, error)
}

// LinkState is a cloudlet's link as the leading hub sees it.
type LinkState struct {
	Up        bool
	SilentFor time.Duration
	Usage     link.Usage
	// Limited is how many reports of the last ten minutes met a limit at the
	// cloudlet, and so count for less than their senders would.
	Limited int64
}

// Identity tells one cluster from every other.
type Identity struct {
	ID string
	// Drill means that its events are an exercise.
	Drill bool
}

// Admin is what a hub hands out with new tokens and enrolments.
type Admin struct {
	// Pin names the authority of the hubs' certificates, if it is the cluster's own.
	Pin string
	// HubKeys and Dial are the hubs' public keys and UDP addresses.
	HubKeys, Dial []string
	// Form is where a cloudlet takes reports.
	Form string
	// ReleaseKey is the public half of the key that signs releases.
	ReleaseKey string
}

// Options are what the API serves.
type Options struct {
	Ledger  *ledger.Ledger
	Gallery Gallery
	Tokens  *access.Keyring
	Calls   *calls.Register
	// Inquire fetches a page of an event's reports. Its errors are for the reader.
	Inquire func(context.Context, inquiry.Query) (*inquiry.Page, error)
	// Album fetches one photo of a call from its cloudlet.
	Album func(ctx context.Context, cloudlet string, asked photo.Album) (photo.Leaf, error)
	// Ask gives the ranking on demand for a checked query. Its errors are for the reader.
	Ask func(context.Context, ranking.Query) (*ranking.Ranking, error)
	// TellRetired, if set, returns once a cloudlet knows of its retirement, or cannot be reached.
	TellRetired func(context.Context, ledger.Member)
	// Now is the hub's clock.
	Now func() time.Time
	// HubState says how the hub stands among the others. A lone hub has none.
	HubState func() HubState
	// Withheld, if set, gives any reason why the hub must serve nothing.
	Withheld func() error
	// Unready, if set, gives any further reason why the hub cannot do its job.
	Unready func() error
	// Links gives the cloudlets' links by their IDs, and none at a hub that does not lead.
	Links func() map[string]LinkState
	// LeadersSilences, if set, gives a hub that has no links what the leader last said of them, or nil.
	LeadersSilences func() *Silences
	// Failure, if set, gives the step that has failed of late, or nil.
	Failure func(now time.Time) *ranking.Failure
	// Troubles, if set, lists what is wrong with the hubs and cloudlets, the gravest first.
	Troubles func() []health.Trouble
	// LoadingCalls, if set, reports whether a node has yet to read some of the calls that it holds.
	LoadingCalls func() bool
	// Cluster, if set, gives the cluster's identity.
	Cluster func() Identity
	// Clock, if set, says whether the machine's wall clock has jumped, and
	// AcceptClock has the fleet follow it, and returns the step.
	Clock       func() ClockState
	AcceptClock func(access.Act) (time.Duration, error)
	Bundles     Bundles
	// Provisional means that the ledger is a branch, at a node that works by itself.
	Provisional bool
	// WasSeen, if set, reports whether the sender of a call has been told that someone has acted on it.
	WasSeen func(producer string, seq uint64) bool
	// Hub is the hub's ID.
	Hub       string
	Hubs      Hubs
	Cloudlets Cloudlets
	Upgrades  Upgrades
	// Operations is nil at a node that works by itself, and in an operation that has ended.
	Operations Operations
	// Running, in an operation that has ended, is the running one's ledger. Photos are hidden there, for all operations.
	Running *ledger.Ledger
	// HubURLs holds the address of each hub by its ID, as a browser reaches it.
	HubURLs map[string]string
	// Dir is the folder of the hub's state, whose disk the status describes.
	Dir string
	// Basemap is the board's PMTiles file, if it has one.
	Basemap string
	Admin   Admin
}

type server struct {
	Options
	unfetched atomic.Pointer[unfetchedSums]
	*caches
	turns limiter
	// tokenTurns has a limiter for each token's name.
	tokenTurns sync.Map
	sharing    sharing
	// versionOffset is a part of each era's.
	versionOffset uint64
	crier         crier
	places        atomic.Pointer[knownPlaces]

	metrics http.Handler
}

func newServer(o Options) *server {
	return &server{Options: o, caches: newCaches(), turns: newLimiter(), sharing: sharing{waiting: map[readerKey]*sharedReply{}}}
}

// New returns the API with the board. A stream of rankings ends only with its
// request's context, so a server that shuts down gracefully should cancel its
// BaseContext first.
func New(o Options) http.Handler {
	s := newServer(o)
	if s.Provisional {
		s.versionOffset = ownOffset()
	}
	s.metrics = s.newMetrics()
	if s.Calls != nil && len(s.newestRules().Districts.All()) > 0 { // so that the count is ready when a failover brings the boards
		s.Calls.CountsByDistrict(s.newestRules(), s.Ledger.FixedSites(), 0)
	}
	if s.Calls != nil {
		s.Calls.KeepScenes(s.sceneMap)
	}
	byPath, guards := map[string]methods{}, s.guards()
	for _, r := range s.routes() {
		r.handle = s.guarded(r.handle, guards[r.method+" "+r.path])
		r.handle = s.denyingOnlyIfLevel(s.locally(r))
		if byPath[r.path] == nil {
			byPath[r.path] = methods{}
		}
		byPath[r.path][r.method] = r
	}
	guarded := http.NewServeMux()
	for path, routes := range byPath {
		guarded.Handle(path, routes)
	}
	guarded.HandleFunc("/", noSuchPath)

	mux := http.NewServeMux()
	mux.Handle("/v1/", allowOtherOrigins(s.withhold(s.requireToken(s.requireCaughtUp(guarded)))))
	mux.Handle("/metrics", s.withhold(s.requireToken(guarded)))
	mux.Handle("/healthz", methods{http.MethodGet: {handle: getHealth}})
	mux.Handle("/readyz", s.withhold(methods{http.MethodGet: {handle: s.getReadiness}}))
	mux.Handle("/", board.Handler(slices.Sorted(maps.Values(o.HubURLs)), http.HandlerFunc(noSuchPath)))
	return s.awaitReturn(s.sayFreshness(s.inOperation(mux)))
}

func noSuchPath(w http.ResponseWriter, r *http.Request) {
	writeError(w, fail(http.StatusNotFound, "a hub has no %s; rankings are at /v1/rankings/latest, and reports go to a cloudlet", r.URL.Path))
}

func (s *server) newestRules() *rules.Rules {
	newest, _ := s.Ledger.NewestRules()
	return newest
}

// isDrill goes by the rules. A hub's own settings count too, since it may serve before a leader has put them there.
func (s *server) isDrill() bool {
	return s.newestRules().Settings.Drill || s.Cluster != nil && s.Cluster().Drill
}

// titled marks the title of what a drill publishes.
func (s *server) titled(title string) string {
	if s.isDrill() {
		return "Exercise: " + title
	}
	return title
}

// identity names a cluster that has no ID by its first rules.
func (s *server) identity() (id Identity) {
	if s.Cluster != nil {
		id = s.Cluster()
	}
	if id.ID == "" {
		id.ID = s.Ledger.Version(s.Ledger.FirstRules())
	}
	id.Drill = s.isDrill()
	return id
}
