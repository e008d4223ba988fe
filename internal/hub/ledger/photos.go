package ledger

import (
	"errors"
	"slices"
	"time"

	"crest/internal/model/report"
	"crest/internal/photo"
)

const (
	// Memory holds the newest items, up to this many bytes of reports for photos
	// and for texts: about 30,000 and 80,000 of the usual length.
	maxPhotoBytes = 8 << 20
	maxTextBytes  = 24 << 20

	// maxFullRequests is how many requests are kept: those made last. At most
	// maxUnfinished of the last hour may be unfinished.
	maxFullRequests = 100
	maxUnfinished   = 16
)

// ErrBusy refuses a request for a full-size photo while too many are on their way.
var ErrBusy = errors.New("too many full-size photos are on their way; ask again when one has arrived")

// Item is a photo or a sample text that was fetched from a cloudlet, with its
// report. It names no event: Members derives that for each ranking.
type Item struct {
	Cloudlet string `json:"cloudlet,omitempty"`
	photo.Report
	// Photo is nil for a text.
	Photo *photo.Offer `json:"photo,omitempty"`
	// WithdrawnAt makes the item a notice, without content, that at this cut
	// the report counts for no event. Only its cloudlet can tell that, since the
	// cause is another report.
	WithdrawnAt uint64 `json:"withdrawn_at,omitempty"`
	// CountsAt is a cut at which its cloudlet still counted the report. An earlier release noted none.
	CountsAt uint64 `json:"counts_at,omitempty"`
	// Renewal makes the item a notice, without content, that gives another CountsAt for the report's items.
	Renewal bool `json:"renewal,omitempty"`
	// Rulings is the Setting.Rulings of the ranking that a notice speaks of.
	Rulings uint64 `json:"rulings,omitempty"`
	// Losses counts the cloudlet's accepted losses so far, after each of which a
	// seq may name another report. The ledger sets it.
	Losses int `json:"losses,omitempty"`
	// Site is where its cloudlet stood when it was fetched. The ledger sets it.
	Site *report.Site `json:"site,omitempty"`
	Pin  Pin          `json:"pin,omitzero"`
}

// Pin ties an item of an earlier release, which kept no reports, to the event
// that it was shown under, in the rankings whose CatalogEpoch is From to Through.
type Pin struct {
	Event   uint64 `json:"event"`
	From    int64  `json:"from"`
	Through int64  `json:"through"`
}

// Pinned reports whether the item has a Pin in place of its report.
func (i *Item) Pinned() bool { return i.Pin != Pin{} }

type itemKey struct {
	cloudlet, text   string
	seq, withdrawnAt uint64
	rulings          uint64
	losses           int
	photo            photo.ID
	pin              Pin
}

func (i *Item) key() itemKey {
	key := itemKey{cloudlet: i.Cloudlet, text: i.Content.Text, seq: i.Seq, withdrawnAt: i.WithdrawnAt, rulings: i.Rulings, losses: i.Losses, pin: i.Pin}
	if i.Photo != nil {
		key.photo = i.Photo.ID
	}
	return key
}

// source names a report for good.
type source struct {
	reportKey
	losses int
}

func (i *Item) source() source { return source{reportKey{i.Cloudlet, i.Seq}, i.Losses} }

// FullRequest is a request for the full-size photo of a preview.
type FullRequest struct {
	Photo photo.ID  `json:"photo"`
	At    time.Time `json:"at"`
	// Sheet is zero until the cloudlet has answered.
	photo.Sheet
	// Arrived means that a hub has had all of it.
	Arrived bool `json:"arrived,omitempty"`
}

// Import is what an earlier release's gallery held, or a part of it.
type Import struct {
	// Steps is how many steps that release made. Their rankings show only pinned items.
	Steps    uint64        `json:"steps"`
	Requests []FullRequest `json:"requests,omitempty"`
	// Last marks the last part.
	Last bool `json:"last,omitempty"`
}

type photoCommand struct {
	Items   []*Item      `json:"items,omitempty"`
	Request *FullRequest `json:"request,omitempty"`
	Update  *FullRequest `json:"update,omitempty"`
	Import  *Import      `json:"import,omitempty"`
}

// itemList holds the newest items of one sort, oldest first.
type itemList struct {
	items []*Item
	// dropped counts the items that came before these, and bytes is the size of these.
	dropped, bytes int
}

type photoMemory struct {
	photos, texts, withdrawals itemList
	known                      map[itemKey]bool
	byPhoto                    map[photo.ID][]*Item
	standings                  map[source]standing
	// requests are oldest first. A change replaces the list.
	requests []FullRequest
	imported Import
}

// AddItems records fetched photos and texts, but for those that it has already.
func (l *Ledger) AddItems(items []*Item) error { return l.submitPhotos(photoCommand{Items: items}) }

// ImportItems records a part of an earlier release's gallery. It does nothing
// once any hub has imported its last part.
func (l *Ledger) ImportItems(items []*Item, part Import) error {
	return l.submitPhotos(photoCommand{Items: items, Import: &part})
}

// RequestFull records a request for a full-size photo, unless there is one
// that has not failed. The error may be ErrBusy.
func (l *Ledger) RequestFull(id photo.ID, at time.Time) error {
	return l.submitPhotos(photoCommand{Request: &FullRequest{Photo: id, At: at.UTC()}})
}

// UpdateFull records what has become of a request, unless it has been made again since.
func (l *Ledger) UpdateFull(r FullRequest) error { return l.submitPhotos(photoCommand{Update: &r}) }

func (l *Ledger) submitPhotos(c photoCommand) error {
	_, err := l.submit(command{Photos: &c})
	return err
}

// Photos returns the items that are photos, oldest first.
func (l *Ledger) Photos() []*Item { return slices.Clip(l.view().photos.photos.items) }

// ItemsOf returns the items of one preview, which several reports may carry, oldest first.
func (l *Ledger) ItemsOf(id photo.ID) []*Item {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Clip(l.mem.photos.byPhoto[id])
}

// FullRequests returns the requests for full-size photos, oldest first.
func (l *Ledger) FullRequests() []FullRequest { return l.view().photos.requests }

// Imported reports whether an earlier release's gallery has been imported whole.
func (l *Ledger) Imported() bool { return l.view().photos.imported.Last }

func (m *memory) decidePhotos(c *photoCommand) (effect, error) {
	p, f := &m.photos, &photoCommand{Request: c.Request, Update: c.Update, Import: c.Import}
	e := effect{fact: fact{Photos: f}}
	switch {
	case c.Request != nil:
		old, unfinished := p.request(c.Request.Photo), 0
		for _, r := range p.requests {
			if !r.Arrived && r.Refusal == "" && c.Request.At.Sub(r.At) <= time.Hour {
				unfinished++
			}
		}
		if e.repeated = old != nil && old.Refusal == ""; !e.repeated && unfinished >= maxUnfinished {
			return effect{}, ErrBusy
		}
	case c.Update != nil:
		old := p.request(c.Update.Photo)
		e.repeated = old == nil || !old.At.Equal(c.Update.At) || old.Sheet == c.Update.Sheet && old.Arrived == c.Update.Arrived
	default:
		taken := map[itemKey]bool{}
		for _, given := range c.Items {
			item := *given
			item.Losses = m.lossesBefore(item.Cloudlet, uint64(len(m.published))+1)
			if hasReport := item.WithdrawnAt == 0 && !item.Renewal && !item.Pinned(); hasReport {
				item.Site = (*report.Site)(m.newest().rules.Site(item.Cloudlet))
			}
			key := item.key()
			if !item.Renewal && !p.known[key] && !taken[key] {
				f.Items, taken[key] = append(f.Items, &item), true
			} else if item.CountsAt != 0 && p.standings[item.source()].isNews(item.word()) {
				// An item that is fetched again may count again.
				f.Items = append(f.Items, item.renewal())
			}
		}
		if e.repeated = len(f.Items) == 0; c.Import != nil {
			e.repeated = p.imported.Last
		}
	}
	return e, nil
}

// lossesBefore counts the losses of a cloudlet that were accepted before a step.
func (m *memory) lossesBefore(cloudlet string, step uint64) (n int) {
	for _, loss := range m.losses {
		if loss.Cloudlet == cloudlet && loss.Step < step {
			n++
		}
	}
	return n
}

func (p *photoMemory) request(id photo.ID) *FullRequest {
	if i := slices.IndexFunc(p.requests, func(r FullRequest) bool { return r.Photo == id }); i >= 0 {
		return &p.requests[i]
	}
	return nil
}

func (p *photoMemory) absorb(f *photoCommand) {
	for _, item := range f.Items {
		p.add(item)
	}
	switch {
	case f.Request != nil:
		p.addRequest(*f.Request)
	case f.Update != nil:
		p.requests = slices.Clone(p.requests)
		*p.request(f.Update.Photo) = *f.Update
	case f.Import != nil:
		if p.imported.Last = f.Import.Last; p.imported.Steps == 0 {
			p.imported.Steps = f.Import.Steps
		}
		for _, r := range f.Import.Requests {
			p.addRequest(r)
		}
	}
}

func (p *photoMemory) addRequest(r FullRequest) {
	others := slices.DeleteFunc(slices.Clone(p.requests), func(old FullRequest) bool { return old.Photo == r.Photo })
	p.requests = append(others[max(len(others)+1-maxFullRequests, 0):], r)
}

// add takes in an item, and forgets the oldest of its sort to make room.
func (p *photoMemory) add(item *Item) {
	if p.known == nil {
		p.known, p.byPhoto, p.standings = map[itemKey]bool{}, map[photo.ID][]*Item{}, map[source]standing{}
	}
	if item.Renewal {
		p.restate(item, 0)
		return
	}
	p.restate(item, 1)
	list, limit := &p.texts, maxTextBytes
	if item.WithdrawnAt != 0 {
		list, limit = &p.withdrawals, maxPhotoBytes+maxTextBytes // so each outlasts what it withdraws
	} else if item.Photo != nil {
		list, limit = &p.photos, maxPhotoBytes
		p.byPhoto[item.Photo.ID] = append(p.byPhoto[item.Photo.ID], item)
	}
	p.known[item.key()] = true
	for list.items, list.bytes = append(list.items, item), list.bytes+item.Bytes(); list.bytes > limit; {
		oldest := list.items[0]
		list.items, list.dropped, list.bytes = list.items[1:], list.dropped+1, list.bytes-oldest.Bytes()
		p.restate(oldest, -1)
		if delete(p.known, oldest.key()); oldest.Photo == nil {
			continue
		}
		id := oldest.Photo.ID
		if p.byPhoto[id] = p.byPhoto[id][1:]; len(p.byPhoto[id]) == 0 {
			delete(p.byPhoto, id)
		}
	}
}
