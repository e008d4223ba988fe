package intake

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// traces answers a report.Search by one reading of the log. Only an operator learns who has reported.
func (h *handler) traces(w http.ResponseWriter, r *http.Request, in *body) error {
	keys, err := readKeys(in)
	if err != nil {
		return err
	}
	// Anyone may ask, so searches take turns.
	if err := h.searching.Acquire(r.Context(), 1); err != nil {
		return err
	}
	defer h.searching.Release(1)
	mode, ended := h.Store.Mode()
	if mode != store.Numbering {
		return refusal{http.StatusServiceUnavailable, waitsForMirror}
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	out := bufio.NewWriter(w)
	encoder := json.NewEncoder(out)
	write := func(trace report.Trace) error {
		_ = in.control.SetWriteDeadline(time.Now().Add(stallTimeout))
		return encoder.Encode(trace)
	}
	end := report.SearchEnd{Senders: h.Limiter.Sender(r).Exempt}
	if len(keys) > 0 {
		err = h.search(keys, &end, write)
	}
	// The client asks again for an answer without its end.
	if end.Link = h.link(); err == nil && !closed(ended) && write(report.Trace{End: &end}) == nil {
		_ = out.Flush()
	}
	return nil
}

func readKeys(in *body) (map[report.Key]bool, error) {
	in.limit(MaxBatchBytes, "ask for fewer keys")
	data, err := in.readAll(in)
	if err != nil {
		return nil, err
	}
	var search report.Search
	if json.Unmarshal(data, &search) != nil || len(search.Keys) > report.MaxKeys {
		return nil, refusal{http.StatusBadRequest, fmt.Sprintf(`send {"keys": [...]} with up to %d whole numbers`, report.MaxKeys)}
	}
	keys := make(map[report.Key]bool, len(search.Keys))
	for _, key := range search.Keys {
		keys[key] = true
	}
	return keys, nil
}

func (h *handler) search(keys map[report.Key]bool, end *report.SearchEnd, write func(report.Trace) error) error {
	reader := h.currentReader()
	return h.Store.Scan(0, h.Store.Head(), func(saved store.Saved) error {
		r := &saved.Report
		askerKnowsIt := r.Row != 0 && (keys[r.Row] || keys[r.SayingKey()])
		switch other := (askerKnowsIt || mayBeOfAnEarlierImport(r, keys)) && !keys[r.ReadingKey()]; {
		case other && (askerKnowsIt || end.Senders):
			shown := *r
			shown.Remarks, shown.Unknown = "", "" // which the asker may not know
			if err := write(report.Trace{Seq: saved.Seq, Report: &shown}); err != nil {
				return err
			}
		case other && r.Row == 0 && (r.Relayed || strings.HasPrefix(r.ID, report.RowPrefix)):
			end.Withheld = true
		}
		if !end.Senders || r.Reporter == "" && r.ID == "" {
			return nil
		}
		key := report.SenderKey(r.Reporter, r.ID)
		if !keys[key] {
			return nil
		}
		trace := report.Trace{Key: key, Seq: saved.Seq, Time: r.Time, Received: saved.Received}
		if r.Reporter != "" && !r.Withdraws && !r.Replaced {
			stance := reader.Extract(r, reader.where.Site).Stance
			trace.Trouble, trace.AllClear = stance == feature.Happening, stance == feature.Disputing
		}
		return write(trace)
	})
}

// mayBeOfAnEarlierImport reports whether a release that read rows otherwise may have made a report of one.
func mayBeOfAnEarlierImport(r *report.Report, keys map[report.Key]bool) bool {
	return r.Marks == "" && (strings.HasPrefix(r.ID, report.RowPrefix) || r.ID != "" && keys[report.IDKey(r.ID)])
}

func (h *handler) link() string {
	position, _ := h.Store.Position()
	_, heardHub := h.Store.Now()
	switch {
	case h.Linked == nil || h.Linked():
		return report.Linked
	case heardHub || position.Counted > 0:
		return report.CutOff
	}
	return report.NeverLinked
}
