package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/report"
	"crest/internal/photo"
)

type callPhoto struct {
	Producer string `json:"producer"`
	Seq      uint64 `json:"seq"`
	JPEG     []byte `json:"jpeg"`
}

// callPhotos is a page, which ends at its first photo or failure, since each may take a slow link many seconds.
type callPhotos struct {
	Photos []callPhoto `json:"photos"`
	// Missing names the cloudlet that could not give the next photo.
	Missing []string `json:"missing"`
	Next    string   `json:"next,omitempty"`
}

func (s *server) getCallPhotos(w http.ResponseWriter, r *http.Request) error {
	at, err := queryNumber(r, "after") // Each message has room for report.MaxPhotos.
	if err != nil {
		return err
	}
	messages, err := s.Calls.MayHavePhotos(r.PathValue("id"))
	if err != nil {
		return err
	}
	row, err := s.Calls.Row(r.PathValue("id"), 0, 0)
	if err != nil {
		return err
	}
	foreign, _ := s.sortOutMessages(&row, holderOf(r).Districts)
	messages = slices.DeleteFunc(messages, func(m calls.Held) bool {
		return slices.ContainsFunc(foreign, func(p calls.Past) bool { return p.Producer == m.Producer && p.Seq == m.Seq })
	})
	page, end := callPhotos{Photos: []callPhoto{}, Missing: []string{}}, uint64(len(messages))*report.MaxPhotos
	for at < end && len(page.Photos)+len(page.Missing) == 0 {
		m, index := &messages[at/report.MaxPhotos], int(at%report.MaxPhotos)
		leaf := s.leafOf(r.Context(), m, index)
		if !leaf.Known {
			page.Missing = append(page.Missing, m.Producer)
		} else if preview, err := photo.Parse(leaf.Preview); err == nil && !s.looksHidden(preview.Shot) {
			page.Photos = append(page.Photos, callPhoto{m.Producer, m.Seq, preview.Data})
		}
		if at++; index+1 >= leaf.Photos {
			at += uint64(report.MaxPhotos - index - 1)
		}
	}
	if at < end {
		page.Next = strconv.FormatUint(at, 10)
	}
	return writeJSON(w, http.StatusOK, page)
}

// leafOf asks each cloudlet that holds a message in turn, until one gives its photo. A carrier may have the report without it.
func (s *server) leafOf(ctx context.Context, m *calls.Held, index int) (first photo.Leaf) {
	for i, holder := range m.Holders {
		member, _ := s.Ledger.Member(holder)
		source := photo.Source{Seq: m.Seq, Index: index, Target: photo.TargetBytes(member.BudgetBytes)}
		leaf, err := s.Album(ctx, holder, photo.Album{Source: source, Origin: m.Origin, Reporter: m.Reporter})
		switch {
		case err != nil || !leaf.Known:
		case len(leaf.Preview) > 0 || i == 0 && index >= leaf.Photos:
			return leaf
		case i == 0:
			first = leaf
		}
	}
	return first
}

// looksHidden reports whether a commander has hidden a photo, at any size.
func (s *server) looksHidden(shot photo.Shot) bool {
	return slices.ContainsFunc(s.Ledger.Hidings(), func(h ledger.Hiding) bool {
		var id photo.ID
		if id.UnmarshalText([]byte(h.Photo)) != nil || !s.Ledger.Hidden(h.Photo) {
			return false
		}
		hidden, known := s.Ledger.HiddenShot(id)
		return id == shot.ID || known && shot.Among([]photo.Shot{hidden}) != photo.Different
	})
}
