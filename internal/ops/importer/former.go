package importer

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"

	"crest/internal/base/table"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// Earlier releases gave many rows another text, reporter, id or cloudlet than they get. Cloudlets
// hold what those saved, so each row is also made as they made it. None of this may change.

// formerDigest is what named a row in the first release, and an export's line in the second.
func (it *item) formerDigest() digest {
	return digestOf(append(it.json(), it.Producer+"\n"+strings.Join(it.Photos, "\n")...))
}

func (it *item) formerlyRenamed() string { return withSuffix(it.ID, it.formerDigest()) }

// second returns a row as the second release read it, and what named it there. It is nil if there is none to ask for.
func (s *source) second(row *reportfile.Row) (*item, digest) {
	switch {
	case s.Layout.Own && row.Err == nil:
		it := (&item{Row: row}).clone()
		return it, it.formerDigest()
	case row.Second == nil:
		return nil, digest{}
	}
	it := &item{Row: row.Second}
	d := it.formerDigest()
	d[len(d)-1] ^= 1
	return it, d
}

// surveyFirst prepares for firstItems.
func (s *source) surveyFirst(ctx context.Context) error {
	if s.firstNames = newNamer(); s.Layout.Own {
		return nil
	}
	return s.EachFormer(ctx, func(row *reportfile.Row) error {
		if it := (&item{Row: row}); row.ID == "" {
			s.expectFormer(s.firstNames, it, it.formerDigest())
		}
		return nil
	})
}

// expectFormer notes a row to which an earlier release gave an id.
func (s *source) expectFormer(names *namer, form *item, d digest) {
	names.expect(d)
	if s.searches && !s.Layout.Own {
		s.keys[form.CopyKey(len(form.Photos))], s.derivedIDs[report.SenderKey("", d.id())] = true, true
	}
}

// firstItems yields the rows as the first release sent them, and leaves any failure in *err.
func (s *source) firstItems(ctx context.Context, err *error) iter.Seq[*item] {
	return func(yield func(*item) bool) {
		if s.Layout.Own {
			return // those were sent as in the second release
		}
		*err = s.EachFormer(ctx, func(row *reportfile.Row) error {
			it := &item{Row: row}
			if it.ID == "" {
				it.ID = s.firstNames.name(it.formerDigest())
			}
			if !yield(it) {
				return context.Canceled
			}
			return nil
		})
	}
}

// withFirst returns a function that takes items in the file's order, and gives each its first form before it sends it.
func (s *source) withFirst(ctx context.Context, send func(*item) error) (_ func(*item) error, stop func()) {
	var err error
	next, stop := iter.Pull(s.firstItems(ctx, &err))
	first, _ := next()
	return func(it *item) error {
		for first != nil && first.At.N < it.At.N {
			first, _ = next()
		}
		if first != nil && first.At == it.At {
			it.formers = append(it.formers, first)
			first, _ = next()
		}
		if err != nil {
			return err
		}
		return send(it)
	}, stop
}

// covers reports whether a report that was saved says all that a row does.
func covers(saved, row *report.Report) bool {
	words := func(r *report.Report) []string {
		return strings.Fields(table.Words(strings.Join(slices.Concat(r.Tags, []string{r.Text, r.Place, r.Contact}), " ")))
	}
	known := slices.Sorted(slices.Values(append(words(saved), strings.Fields(table.Words(saved.Reporter))...)))
	isNew := func(word string) bool {
		_, found := slices.BinarySearch(known, word)
		return !found
	}
	return !slices.ContainsFunc(words(row), isNew) && (saved.Danger || !row.Danger) && (row.Location == nil || row.Location.Matches(saved.Location))
}

// What the user says of the rows that mayBeTwin, or mayBeShifted.
const (
	TwinsSaved = "saved"
	TwinsNew   = "new"

	twinsRemedy = "add --twins " + TwinsSaved + " if it imported these very rows, or else --twins " + TwinsNew
)

// mayBeTwin reports whether another household's row could have been saved in the same former form: that has no id, sender,
// pin or clock of its own, and lacks what tells this row's household.
func mayBeTwin(it, former *item) bool {
	hasClock := it.WallClock != "" && !it.DayOnly
	if !it.derived || hasClock || former.Reporter != "" || former.Contact != "" || former.Location != nil || len(former.Photos) > 0 {
		return false
	}
	household := report.Report{Place: it.Place, Contact: it.Contact, Location: it.Location}
	return !covers(&former.Report, &household) || it.Place == "" && len(it.Apart) > 0
}

var callReader = sync.OnceValue(func() *feature.Extractor { return feature.NewExtractor(rules.Default()) })

func (it *item) stance() feature.Stance { return callReader().Extract(&it.Report, nil).Stance }

func (it *item) isCall() bool { return callReader().Extract(&it.Report, nil).Danger }

// raisesCall reports whether a row is a call for help, and its former form was not.
func raisesCall(it, former *item) bool {
	return !covers(&former.Report, &it.Report) && it.isCall() && !former.isCall()
}
