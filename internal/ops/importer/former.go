package importer

import (
	"context"
	"net/http"

	"crest/internal/model/reportfile"
)

// The first release gave many rows another reporter, id or cloudlet than they get now. So
// before anything is sent, the cloudlets are asked whether they have each row as it sent it.

// formerItems calls each with the rows as the first release sent them.
func (s *source) formerItems(ctx context.Context, each func(*item)) error {
	if s.Layout.Own {
		return nil // those are sent as they always were
	}
	names := newNamer()
	if err := s.EachFormer(ctx, func(row *reportfile.Row) error {
		if row.ID == "" {
			names.expect((&item{Row: row}).digest())
		}
		return nil
	}); err != nil {
		return err
	}
	return s.EachFormer(ctx, func(row *reportfile.Row) error {
		it := &item{Row: row}
		if it.ID == "" {
			it.ID = names.name(it.digest())
		}
		each(it)
		return nil
	})
}

// skipsFormer counts a row that is not to be sent, because findFormer has noted it.
func (s *sender) skipsFormer(it *item) bool {
	counts, noted := s.former.LoadAndDelete(it.At.N)
	if !noted {
		return false
	}
	if s.progress.add(counts.(Counts)); counts.(Counts).Repeated > 0 {
		s.progress.caution(it.At, "an earlier release has saved the row, which stays as that release read it")
	}
	return true
}

// findFormer notes the rows that the first release has saved, or may have.
func (s *sender) findFormer(ctx context.Context, from *source) error {
	s.work = s.lookUp
	err := from.formerItems(ctx, func(it *item) {
		to, _ := s.router.route(it)
		s.queue(ctx, to, it)
	})
	s.wait(ctx)
	s.work = s.deliver
	return err
}

func (s *sender) lookUp(ctx context.Context, to int, items []*item) {
	taken := s.ask(ctx, to, items)
	for _, it := range taken {
		it.rename()
	}
	s.ask(ctx, to, taken)
}

// ask returns the items whose ids belong to other reports.
func (s *sender) ask(ctx context.Context, to int, items []*item) (taken []*item) {
	cloudlet := s.router.cloudlets[to]
	for len(items) > 0 && !s.lost[to] {
		r := batch(cloudlet, savedPath, items)
		outcomes, err := s.post(ctx, cloudlet, r)
		if err != nil {
			s.giveUp(ctx, to, items[0], err)
		}
		for i, outcome := range outcomes {
			switch outcome.Status {
			case http.StatusOK:
				s.former.Store(items[i].At.N, Counts{Repeated: 1})
			case http.StatusConflict:
				taken = append(taken, items[i])
			}
		}
		items = items[len(outcomes):]
	}
	for _, it := range items {
		s.former.Store(it.At.N, Counts{Unsent: 1})
	}
	return taken
}
