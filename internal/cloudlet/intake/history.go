package intake

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// maxVersions bounds the search for a form's newest version.
const maxVersions = 100

var errTooManyVersions = refusal{http.StatusConflict, "the report has too many versions"}

// history is what one form has saved. A saved report never changes, so a correction
// or a later photo is a new version, which replaces the one before.
type history struct {
	versions int
	// newest is the last of them, and photos are its.
	newest store.Saved
	photos []store.Digest
	// lastWith gives the last version that had each photo.
	lastWith map[store.Digest]int
}

func (p *history) add(version int, saved store.Saved, photos []store.Digest) {
	if p.versions, p.newest, p.photos = version, saved, photos; p.lastWith == nil {
		p.lastWith = map[store.Digest]int{}
	}
	for _, photo := range photos {
		p.lastWith[photo] = version
	}
}

// removedSince reports whether a version later than the one that a page showed has taken a photo off.
func (p *history) removedSince(shown int, photo store.Digest) bool {
	last, had := p.lastWith[photo]
	return had && last < p.versions && last >= shown
}

func (h *handler) historyOf(reporter, form string) (past history, err error) {
	for version, resumedAt := 1, h.book.read(form).ResumedAt; ; version++ {
		switch next, photos, err := h.Store.FindWithPhotos(reporter, report.VersionID(form, version)); {
		case err == nil:
			past.add(version, next, photos)
		case !errors.Is(err, store.ErrNotFound):
			return history{}, err
		case version >= resumedAt:
			return past, nil
		default:
			version = resumedAt - 1
		}
	}
}

// wordsOf returns what a saved report says, as filled.words gives it.
func wordsOf(r report.Report) report.Report {
	r = r.Words()
	r.Reporter, r.PhotoLocation = "", nil
	return r
}

func (p *history) says(words report.Report) bool {
	return p.versions > 0 && reflect.DeepEqual(wordsOf(p.newest.Report), words)
}

// isPartOf reports whether whole has the same text, and adds to part only where that is blank.
func isPartOf(part, whole report.Report) bool {
	part.Place, part.Contact = cmp.Or(part.Place, whole.Place), cmp.Or(part.Contact, whole.Contact)
	part.Landmark, part.Here, part.Danger = cmp.Or(part.Landmark, whole.Landmark), part.Here || whole.Here, part.Danger || whole.Danger
	part.People, part.WaterCm = cmp.Or(part.People, whole.People), cmp.Or(part.WaterCm, whole.WaterCm)
	return part.Text != "" && reflect.DeepEqual(part, whole)
}

// isDraftOf is isPartOf, but whole may have more words before and after the draft's text.
func isDraftOf(draft, whole report.Report) bool {
	spaced := func(text string) string {
		return " " + strings.Join(strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }), " ") + " "
	}
	if strings.Contains(spaced(whole.Text), spaced(draft.Text)) {
		draft.Text = whole.Text
	}
	return isPartOf(draft, whole) || !draft.Empty() && reflect.DeepEqual(draft, whole)
}

// repeated is the result of saving the newest version again.
func (p *history) repeated() store.Result {
	return store.Result{Seq: p.newest.Seq, Repeated: p.newest.Seq != 0, Held: p.newest.Seq == 0}
}

// sight is how much of the newest version the sender of a form has seen. A post may be an old one, sent
// again by a reload, so it replaces only what has stood unchanged since the version that its form showed.
type sight struct {
	words  bool
	photos []store.Digest
	// missedWithdrawal means that the report has been taken back since, and sent anew.
	missedWithdrawal bool
	// missedTick means that a version before the newest has said that a life is in danger.
	missedTick bool
}

func (s *sight) allows(words *report.Report) bool {
	return s.words || words.Withdraws && !s.missedWithdrawal
}

// yesAfterNo returns what to save for a sender who has answered no to the question on danger, gone back, and answered yes. Either
// answer may have added a place. A yes that was saved before is only a reload.
func (s *sight) yesAfterNo(words, saved report.Report) (_ report.Report, isOne bool) {
	isOne = words.Danger && saved.NoDanger && !s.missedTick && !s.missedWithdrawal
	saved.Danger, saved.NoDanger = true, false
	if isPartOf(words, saved) {
		return saved, isOne
	}
	return words, isOne && isPartOf(saved, words)
}

func (h *handler) sightOf(f *page.Fields, past *history) (sight, error) {
	if f.Version == 0 || f.Version > past.versions {
		return sight{}, nil
	}
	seen := sight{words: true, photos: slices.Clone(past.photos)}
	for version := f.Version; version < past.versions; version++ {
		earlier, photos, err := h.Store.FindWithPhotos(past.newest.Report.Reporter, report.VersionID(f.ID, version))
		if errors.Is(err, store.ErrNotFound) {
			return sight{}, nil
		} else if err != nil {
			return sight{}, err
		}
		seen.words = seen.words && past.says(wordsOf(earlier.Report))
		seen.missedWithdrawal = seen.missedWithdrawal || earlier.Report.Withdraws
		seen.missedTick = seen.missedTick || earlier.Report.Danger
		seen.photos = slices.DeleteFunc(seen.photos, func(photo store.Digest) bool { return !slices.Contains(photos, photo) })
	}
	return seen, nil
}

// photosKept returns those of the newest version that a form leaves in place.
func (h *handler) photosKept(f *page.Fields, past *history) ([]store.Digest, error) {
	if !f.Drop {
		return past.photos, nil
	}
	seen, err := h.sightOf(f, past)
	return slices.DeleteFunc(slices.Clone(past.photos), func(photo store.Digest) bool { return slices.Contains(seen.photos, photo) }), err
}

// over reports whether a saved report no longer counts. Saving it again for the
// sake of a photo would bring its event back.
func (h *handler) over(saved *store.Saved) bool {
	if of := saved.Report.PhotosOf(); of != 0 {
		if vote, err := h.Store.Get(of); err == nil {
			saved = &vote
		}
	}
	settings := h.Rules().Settings
	now, hasClock := h.Store.Now()
	return saved.Report.Withdraws || hasClock && !saved.Received.IsZero() && settings.Window != rules.WindowAll &&
		settings.EpochOf(now)-settings.EpochOf(saved.Received) >= int64(settings.Window)
}

// gainsaid reports whether a report's sender may since have said the opposite: that its trouble is over, or that what
// it called over goes on. Saving the report again for the sake of its photos would make it their newest word.
func (h *handler) gainsaid(saved *store.Saved) (gainsaid bool, err error) {
	if saved.Seq == 0 || saved.Report.Reporter == crowd {
		return false, nil
	}
	reader := h.currentReader()
	said := reader.Extract(&saved.Report, reader.where.Site)
	err = h.Store.Scan(saved.Seq, h.Store.Head(), func(later store.Saved) error {
		if later.Report.Reporter == saved.Report.Reporter {
			since := reader.Extract(&later.Report, reader.where.Site)
			gainsaid = gainsaid || mayEnd(&since, &said) || mayEnd(&said, &since)
		}
		return nil
	})
	return gainsaid, err
}

// mayEnd is true of any all-clear that names no place, since that goes by the order of its sender's reports.
func mayEnd(allClear, trouble *feature.Features) bool {
	return allClear.Stance == feature.Disputing && trouble.Stance != feature.Disputing &&
		(len(allClear.Phrases) == 0 || allClear.Ends(trouble.Trouble()))
}

// saveVersion saves words and f's photos after past, unless they add nothing, and
// moves past on. Photos never cost the words: f's notes say which were left out.
func (h *handler) saveVersion(ctx context.Context, reporter string, words report.Report, f *filled, past *history) store.Result {
	next := store.Submission{Report: new(words)}
	if !words.Withdraws {
		var err error
		if next.Kept, err = h.photosKept(&f.Fields, past); err != nil {
			return store.Result{Err: err}
		}
	}
	keepsPhotos := len(next.Kept) == len(past.photos)
	if keepsPhotos && len(next.Kept) > 0 {
		next.Report.PhotoLocation = past.newest.Report.PhotoLocation
	}
	photos := f.attach(&next, past)
	// unchanged is true if the version would only add or remove photos.
	unchanged := past.says(words)
	// A photo that comes later may have been taken anywhere, and moves no report that has a place.
	switch {
	case unchanged && (keepsPhotos || h.placesAlike(&words, &past.newest.Report)) && h.isPlaced(&past.newest.Report):
		next.Report.PhotoLocation = past.newest.Report.PhotoLocation
	case unchanged && h.isPlaced(&words):
		next.Report.PhotoLocation = nil
	}
	switch {
	case unchanged && slices.Equal(photos, past.photos):
		return past.repeated()
	case unchanged && h.over(&past.newest):
		f.note(page.PhotoTooLate)
		return past.repeated()
	case past.versions >= maxVersions && !words.Withdraws:
		return store.Result{Err: errTooManyVersions}
	}
	if unchanged {
		off, err := h.gainsaid(&past.newest)
		if err != nil {
			return store.Result{Err: err}
		}
		if off {
			f.note(page.PhotoAfterAllClear)
			return past.repeated()
		}
	}
	if err := next.Report.Validate(len(photos)); !words.Withdraws && err != nil {
		return store.Result{Err: invalid(err)}
	}

	// The earlier versions may be on the mirror alone, and then the form's own count serves.
	before := past.versions
	if before == 0 {
		before = f.Version
	}
	if mode, _ := h.Store.Mode(); before > past.versions && mode == store.Numbering {
		f.note(page.EarlierIsElsewhere)
	} else if before > past.versions && f.Photos > 0 && !f.Drop && !words.Withdraws {
		f.note(page.PhotosStayBehind)
	}
	if before > past.versions {
		h.amend(f.ID, func(n *note) { n.ResumedAt = before + 1 })
	}
	if next.Report.ID, next.Report.Reporter = report.VersionID(f.ID, before+1), reporter; before > 0 {
		next.Report.CorrectsID = report.VersionID(f.ID, before)
	}
	result := h.save(ctx, next)
	if errors.Is(result.Err, store.ErrNoRoomForPhotos) && len(f.photos) > 0 && (past.versions > 0 || !words.Empty()) {
		f.photos.discard()
		f.photos, f.notes = nil, []page.Message{page.PhotoNoRoom}
		return h.saveVersion(ctx, reporter, words, f, past)
	}
	if result.Err == nil {
		past.add(before+1, store.Saved{Seq: result.Seq, Report: *next.Report}, photos)
		past.newest.Report.Origin.ID = result.Origin
	}
	return result
}

// attach adds those of f's photos that are new and that fit, and returns all that s then has.
func (f *filled) attach(s *store.Submission, past *history) []store.Digest {
	all := slices.Clone(s.Kept)
	for i, upload := range f.photos {
		switch {
		case s.Report.Withdraws || slices.Contains(all, upload.Digest()):
		case past.removedSince(max(f.Version, f.photosAfter), upload.Digest()): // a reload has sent it again
		case len(all) == report.MaxPhotos:
			f.note(page.PhotoTooLarge)
		default:
			all, s.Photos = append(all, upload.Digest()), append(s.Photos, upload)
			if s.Report.PhotoLocation == nil {
				s.Report.PhotoLocation = f.places[i]
			}
		}
	}
	return all
}
