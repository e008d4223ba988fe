package ledger

import (
	"fmt"
	"slices"
	"time"

	"crest/internal/photo"
	"crest/internal/photo/hidden"
)

const maxPhotoIDBytes = 200

// Hiding records that a commander hid a photo, or showed it again.
type Hiding struct {
	Photo  string    `json:"photo"`
	Hidden bool      `json:"hidden"`
	By     string    `json:"by"`
	At     time.Time `json:"at"`
	// Shot is there for a photo of an ended operation, of which this one has no item.
	Shot photo.Shot `json:"shot,omitzero"`
}

func (h Hiding) key() string { return fmt.Sprint(h.Photo, " ", h.Hidden, h.At.UnixNano()) }

// HidePhoto hides a photo, or shows it again. It does nothing if that is so already.
func (l *Ledger) HidePhoto(id, by string, hidden bool, at time.Time) error {
	return l.Hide(Hiding{Photo: id, Hidden: hidden, By: by, At: at})
}

// Hide is HidePhoto for a Hiding that may have a Shot.
func (l *Ledger) Hide(h Hiding) error {
	h.At = h.At.UTC()
	_, err := l.submit(command{Hide: &h})
	return err
}

// Hidden reports whether a photo is hidden. It answers from memory.
func (l *Ledger) Hidden(id string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mem.hidden[id]
}

// EverHidden reports whether a photo is hidden, or was.
func (l *Ledger) EverHidden(id string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, ever := l.mem.hidden[id]
	return ever
}

// Hidings returns each time that a photo was hidden or shown again, oldest first.
func (l *Ledger) Hidings() []Hiding { return orEmpty(slices.Clip(l.view().hidings)) }

func (m *memory) decideHiding(h Hiding) (effect, error) {
	if h.Photo == "" || len(h.Photo) > maxPhotoIDBytes {
		return effect{}, refuse("that is not a photo's ID; take one from a ranking")
	}
	return effect{fact: fact{Hiding: &h}, repeated: m.hidden[h.Photo] == h.Hidden}, checkAuthor(h.By)
}

func (m *memory) absorbHiding(h Hiding) {
	m.hidings, m.hidden[h.Photo] = append(m.hidings, h), h.Hidden
	if h.Hidden {
		m.hiddenShots = union(m.hiddenShots, m.shotOf(h), shotKey)
	}
}

// HiddenShot returns the look of a photo that was ever hidden, if that is known. It outlasts the photo's items.
func (l *Ledger) HiddenShot(id photo.ID) (photo.Shot, bool) {
	shots := l.view().hiddenShots
	if i := slices.IndexFunc(shots, func(s photo.Shot) bool { return s.ID == id }); i >= 0 {
		return shots[i], true
	}
	return photo.Shot{}, false
}

// HiddenList returns the Hidings of the photos whose looks are known.
func (l *Ledger) HiddenList() (list hidden.List) {
	m, shots := l.view(), map[string]photo.Shot{}
	for _, shot := range m.hiddenShots {
		shots[shot.ID.String()] = shot
	}
	for _, h := range m.hidings {
		if shot, known := shots[h.Photo]; known {
			list = append(list, hidden.Entry{Shot: shot, Hidden: h.Hidden})
		}
	}
	return list
}

// HideAsIn has a Branch hide just the photos that a list of the hubs' does.
func (l *Ledger) HideAsIn(list hidden.List) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m, last := &l.mem, map[photo.Shot]bool{}
	for _, shot := range m.hiddenShots {
		last[shot] = false
	}
	for _, e := range list {
		last[e.Shot] = e.Hidden
	}
	for shot, isHidden := range last {
		if id := shot.ID.String(); m.hidden[id] != isHidden {
			m.absorbHiding(Hiding{Photo: id, Hidden: isHidden})
			m.hiddenShots = union(m.hiddenShots, []photo.Shot{shot}, shotKey)
		}
	}
}

// HideAs has an ended operation's ledger take in the photos that have since been hidden, or shown again.
func (l *Ledger) HideAs(running *Ledger) {
	now := running.view()
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &l.mem
	m.hiddenShots = union(m.hiddenShots, now.hiddenShots, shotKey)
	for _, h := range union(m.hidings, now.hidings, Hiding.key)[len(m.hidings):] {
		m.absorbHiding(h)
	}
}

// shotOf returns the shot of a Hiding's photo, or none.
func (m *memory) shotOf(h Hiding) []photo.Shot {
	if h.Shot != (photo.Shot{}) {
		return []photo.Shot{h.Shot}
	}
	var id photo.ID
	if id.UnmarshalText([]byte(h.Photo)) != nil || len(m.photos.byPhoto[id]) == 0 {
		return nil
	}
	return []photo.Shot{m.photos.byPhoto[id][0].Photo.Shot}
}

func shotKey(s photo.Shot) string { return string(s.ID[:]) }
