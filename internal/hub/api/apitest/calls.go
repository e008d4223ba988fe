package apitest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/hub/inquiry"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

func newRegister(t testing.TB, l *ledger.Ledger) *calls.Register {
	r, err := calls.Open(t.TempDir(), l)
	must(t, err)
	followed := make(chan error)
	go func() { followed <- r.Follow(t.Context()) }()
	t.Cleanup(func() { must(t, <-followed); must(t, r.Close()) })
	return r
}

// Attic returns a household's call, with all that a viewer must not see. Each seq has its own house.
func Attic(seq uint64) call.Call {
	return call.Call{
		Seq: seq, Key: seq, Received: lt.During(lt.Epoch), Reporter: fmt.Sprint("device-", seq), Kind: "rescue", Contact: "Ana on channel nine",
		Text:  "=4 of us trapped in the attic at 4512 Elm Street, call 504-555-0156 or Ana on channel nine",
		Where: call.Where{At: geo.FromDegrees(29.21234+float64(seq)/100, -89.81567), PrecisionM: 20, Place: "4512 Elm Street"},
	}
}

// Call commits a cloudlet's calls, and waits until they are rows.
func (h *Hub) Call(producer string, batch ...call.Call) {
	h.t.Helper()
	_, err := h.Ledger.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: producer, Batch: call.Batch{Calls: batch}}}})
	must(h.t, err)
	if h.Calls != nil {
		must(h.t, h.Calls.CatchUp(h.t.Context(), time.Minute))
	}
}

// album gives each of p0's calls two photos. No other cloudlet answers.
func album(_ context.Context, cloudlet string, asked photo.Album) (photo.Leaf, error) {
	if cloudlet != "p0" {
		return photo.Leaf{}, context.DeadlineExceeded
	}
	return photo.Leaf{Known: true, Photos: 2, Preview: Picture(fmt.Sprint(asked.Source), photo.Side)}, nil
}

// inquire gives every event one report, and a cloudlet that did not answer.
func inquire(_ context.Context, q inquiry.Query) (*inquiry.Page, error) {
	at := &ranking.Location{Lat: 29.3, Lon: -89.9}
	return &inquiry.Page{
		Event: fmt.Sprint("E-", q.Event), Epoch: q.Epoch, Revision: q.Revision, Total: 1, Missing: []inquiry.Absent{{ID: "p1", Reason: ranking.Late}},
		Reports: []inquiry.Report{{Producer: "p0", Seq: 7, Received: lt.During(q.Epoch), Text: "Water at the door of 12 Oak Street", Location: at, Places: []string{"12 Oak Street"}}},
		Places:  []inquiry.Place{{Name: "12 Oak Street", Address: true, Reports: 1, Location: at}},
	}, nil
}
