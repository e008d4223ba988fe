package bench

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
)

// fakeBoard lists its rows in an order that says nothing of when they changed, two to a page.
type fakeBoard struct {
	rows    []boardRow
	changed map[string]int
	version int
}

func (b *fakeBoard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	since, _ := strconv.Atoi(r.URL.Query().Get("since"))
	after, _ := strconv.Atoi(r.URL.Query().Get("after"))
	rows, next := slices.DeleteFunc(slices.Clone(b.rows), func(row boardRow) bool { return b.changed[row.ID] <= since })[after:], ""
	if len(rows) > 2 {
		rows, next = rows[:2], strconv.Itoa(after+2)
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"calls": rows, "next": next, "version": b.version})
}

func TestEachCallIsSeenOnceWhereverItsRowStands(t *testing.T) {
	board := &fakeBoard{}
	server := httptest.NewServer(board)
	defer server.Close()
	reader := rehearsal.NewReader(&cluster.Cluster{Hubs: []cluster.Node{{URL: server.URL}}})
	rapid.Check(t, func(r *rapid.T) {
		*board = fakeBoard{changed: map[string]int{}}
		for i := range 6 {
			board.rows = append(board.rows, boardRow{ID: fmt.Sprint("C-", i), Flood: i == 0})
		}
		w := newCallWatch(Options{}, reader)
		for n, i := range rapid.SliceOfN(rapid.IntRange(0, 5), 1, 12).Draw(r, "rows") {
			row, name := &board.rows[i], fmt.Sprint(callMark, n)
			row.Version, row.History = row.Version+1, slices.Insert(row.History, 0, struct{ Contact string }{name})
			board.version++
			if board.changed[row.ID] = board.version; !row.Flood {
				w.calls[name] = &timedCall{saved: time.Now()}
			}
			if rapid.Bool().Draw(r, "polls") {
				if err := w.sweep(t.Context()); err != nil {
					r.Fatal(err)
				}
				if blamed := (&record{calls: w.calls}).checkCalls(); blamed != nil {
					r.Fatal(blamed)
				}
			}
		}
	})
}
