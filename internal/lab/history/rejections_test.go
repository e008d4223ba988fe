package history

import (
	"net/http"
	"testing"
	"time"
)

func TestAShownPhotoIsRefusedOnlyInFullSizeWhileItsSenderIsMuted(t *testing.T) {
	for name, c := range map[string]struct {
		path, sender string
		at           float64
		allowed      bool
	}{
		"muted":          {"/full", "spammer", 15, true},
		"before":         {"/full", "spammer", 5, false},
		"after the undo": {"/full", "spammer", 25, false},
		"another sender": {"/full", "ana", 15, false},
		"hiding it":      {"/hide", "spammer", 15, false},
	} {
		r := &Record{
			Settings: Settings{EpochMs: 10_000}, Reports: []*Report{{ID: "r1", Reporter: c.sender}},
			Showings:   []Reading[Showing]{{Value: Showing{URL: "/v1/photos/a", Report: "r1"}}},
			Rulings:    []Ruling{{Seq: 1, At: at(10), Action: Mute, Reporter: "spammer"}, {Seq: 2, At: at(20), Undoes: 1, Note: "undo"}},
			Confirmed:  map[string]time.Time{"undo": at(20)},
			Rejections: []Reading[Rejection]{{"h0", at(c.at), Rejection{Path: "/v1/photos/a" + c.path, Status: http.StatusNotFound}}},
		}
		j := &judge{Record: r, whole: r}
		if j.checkRejections(); (len(j.verdict.Violations) == 0) != c.allowed {
			t.Errorf("%s: got %v, want allowed = %t", name, j.verdict.Violations, c.allowed)
		}
	}
}
