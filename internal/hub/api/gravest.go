package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

const (
	gravestScenes  = 5
	worstDistricts = 3
	// A scene's words can change while no count does, so the gravest are worked out again after this long.
	gravestLife = 10 * time.Second
)

// gravest has the gravest scenes that nobody has, and the gravest news of the others. A lean stream carries it, so that a thousand boards need not ask.
type gravest struct {
	Scenes []graveScene `json:"scenes"`
	// Districts are those with the most such scenes.
	Districts []string `json:"districts"`
	Partial   bool     `json:"partial"`
	// News counts the scenes that have a team, and something that no commander has seen.
	News int `json:"news"`
	// WithNews are the first of those, and then the last that were reopened: nobody is on the way to those, however harmless their words.
	WithNews []graveScene `json:"with_news"`
	unowned  int
}

// graveScene is as much of a shownScene as Live has.
type graveScene struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// Text is left out if it is the Title.
	Text       string            `json:"text,omitempty"`
	Location   *ranking.Location `json:"location"`
	AtCloudlet bool              `json:"at_cloudlet,omitempty"`
	District   string            `json:"district,omitempty"`
	Urgency    int               `json:"urgency"`
	Reasons    []string          `json:"reasons"`
	Received   time.Time         `json:"received"`
	Report     call.Report       `json:"report,omitempty"`
	Owner      string            `json:"owner,omitempty"`
	Teams      []string          `json:"teams,omitempty"`
	Said       *shownNews        `json:"said,omitempty"`
}

func graveScenesOf(page *scenePage) []graveScene {
	found := []graveScene{}
	for _, one := range page.Scenes {
		if one.Text == one.Title {
			one.Text = ""
		}
		found = append(found, graveScene{one.ID, one.Title, one.Text, one.Location, one.AtCloudlet, one.District, one.Urgency, one.Reasons, one.Received, one.Report, one.Owner, one.Teams, one.Said})
	}
	return found
}

// gravestWatch keeps the gravest up to date for the readers of one sight.
type gravestWatch struct {
	reader access.Holder
	known  atomic.Pointer[gravest]
	// isWanted is set by each reader, and cleared by each pulse.
	isWanted atomic.Bool
	// first is closed after the first try.
	first chan struct{}

	mu sync.Mutex
	// basis is what they were last worked out from.
	basis string
	at    time.Time
}

// gravestFor returns nil until they are known. Only a sight's first reader waits, briefly, so no ranking is held up.
func (s *server) gravestFor(reader access.Holder) *gravest {
	if s.Calls == nil {
		return nil
	}
	key := sight{redacted: reader.Role.Redacted(), districts: strings.Join(reader.Districts, " ")}
	kept, isKept := s.crier.gravest.LoadOrStore(key, &gravestWatch{reader: reader, first: make(chan struct{})})
	w := kept.(*gravestWatch)
	if w.isWanted.Store(true); !isKept {
		go func() {
			defer close(w.first)
			s.renewGravest(w, s.sceneCountsOnce())
		}()
		select {
		case <-w.first:
		case <-time.After(countsPatience):
		}
	}
	return w.known.Load()
}

// renewAllGravest also forgets each sight whose readers have gone.
func (s *server) renewAllGravest() {
	byDistrict := s.sceneCountsOnce()
	for key, kept := range s.crier.gravest.Range {
		if w := kept.(*gravestWatch); w.isWanted.Swap(false) {
			s.renewGravest(w, byDistrict)
		} else {
			s.crier.gravest.Delete(key)
		}
	}
}

func (s *server) sceneCountsOnce() func() map[string]calls.SceneCounts {
	return sync.OnceValue(func() map[string]calls.SceneCounts {
		found, _ := s.Calls.Scenes(calls.SceneQuery{Show: calls.Unowned, Limit: 1, Now: s.Now()}) // Each sight meets any error itself.
		return found.ByDistrict
	})
}

// renewGravest spares the readers of a few districts the work, while only other districts' calls change.
func (s *server) renewGravest(w *gravestWatch, byDistrict func() map[string]calls.SceneCounts) {
	w.mu.Lock()
	defer w.mu.Unlock()
	counts, _ := s.Calls.Counts()
	basis := fmt.Append(nil, counts.Version)
	if own := w.reader.Districts; !own.All() {
		basis = nil
		for _, id := range append([]string{""}, own...) {
			c := byDistrict()[id]
			basis = fmt.Appendln(basis, c.Scenes, c.Unowned, c.News, c.Calls, c.Gravest, c.Trace)
		}
	}
	if known := w.known.Load(); known != nil && !known.Partial && string(basis) == w.basis && time.Since(w.at) < gravestLife {
		return
	}
	w.basis, w.at = string(basis), time.Now()
	first := func(show calls.Show, limit int) (*scenePage, error) {
		return s.scenePage(sceneQuery{reader: w.reader, SceneQuery: calls.SceneQuery{Districts: w.reader.Districts, Show: show, Limit: limit}})
	}
	withNews, reopened := &scenePage{}, &scenePage{}
	page, err := first(calls.Unowned, gravestScenes)
	if err == nil && page.Counts.News > 0 {
		withNews, err = first(calls.WithNews, gravestScenes)
	}
	if err == nil && page.Counts.News > gravestScenes {
		reopened, err = first(calls.Reopened, gravestScenes)
	}
	if err != nil {
		last := *cmp.Or(w.known.Load(), &gravest{Scenes: []graveScene{}, WithNews: []graveScene{}, Districts: []string{}})
		last.Partial = true
		w.known.Store(&last)
		return
	}
	found := &gravest{Scenes: graveScenesOf(page), WithNews: graveScenesOf(withNews), Districts: []string{}, Partial: page.Partial, News: page.Counts.News, unowned: page.Counts.Unowned}
	for _, one := range graveScenesOf(reopened) {
		if !slices.ContainsFunc(found.WithNews, func(listed graveScene) bool { return listed.ID == one.ID }) {
			found.WithNews = append(found.WithNews, one)
		}
	}
	byNeed := slices.SortedFunc(maps.Keys(page.Districts), func(a, b string) int {
		return cmp.Or(page.Districts[b].Unowned-page.Districts[a].Unowned, strings.Compare(a, b))
	})
	for _, id := range byNeed {
		if id != "" && page.Districts[id].Unowned > 0 && len(found.Districts) < worstDistricts {
			found.Districts = append(found.Districts, id)
		}
	}
	w.known.Store(found)
}
