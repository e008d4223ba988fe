package ledger

import (
	"fmt"
	"slices"
	"time"
)

const maxPhotoIDBytes = 200

// Hiding records that a commander hid a photo, or showed it again.
type Hiding struct {
	Photo  string    `json:"photo"`
	Hidden bool      `json:"hidden"`
	By     string    `json:"by"`
	At     time.Time `json:"at"`
}

func (h Hiding) key() string { return fmt.Sprint(h.Photo, " ", h.Hidden, h.At.UnixNano()) }

// HidePhoto hides a photo, or shows it again. It does nothing if that is so already.
func (l *Ledger) HidePhoto(id, by string, hidden bool, at time.Time) error {
	_, err := l.submit(command{Hide: &Hiding{id, hidden, by, at.UTC()}})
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
}
