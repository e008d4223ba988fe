package ledger

import (
	"errors"
	"fmt"
	"log/slog"

	"crest/internal/base/boltfile"
	"crest/internal/model/ranking"
)

const remedy = "empty this hub's folder if there are other hubs, or else use `crest restore`"

var errGone = errors.New("a value is gone")

// Place names a stored value.
type Place struct {
	Bucket string `json:"bucket"`
	Key    []byte `json:"key"`
}

// MendFrom has the ledger replace a damaged value with what others gives, which is the
// same value from another hub's ledger, or nil. Call it before any other method.
func (l *Ledger) MendFrom(others func(Place) []byte) { l.disk.others = others }

// SoundValue returns a stored value, for another hub to mend its own.
func (l *Ledger) SoundValue(at Place) ([]byte, error) {
	value, err := l.disk.get(at.Bucket, string(at.Key))
	if err != nil {
		return nil, err
	}
	return value, checkValue(value)
}

// Damage returns damage that was found and not mended, or nil. It lasts until a whole copy has been made,
// or until the file is back if it is that of a volume.
func (l *Ledger) Damage() error {
	if found := l.disk.damage.Load(); found != nil {
		return *found
	}
	for _, i := range l.disk.shelf.lacks() {
		if err := l.disk.shelf.lack(i); !errors.Is(err, ranking.ErrFetching) {
			return err
		}
	}
	return nil
}

func checkValue(packed []byte) error {
	if len(packed) == 0 {
		return errGone
	}
	_, err := decompressor.DecodeAll(packed, nil)
	return err
}

// getSound is get and then sound. It returns nil for an optional value that is absent.
func (d *disk) getSound(bucket, key string) ([]byte, error) {
	value, err := d.get(bucket, key)
	if err != nil || value == nil && isOptional(bucket) {
		return nil, err
	}
	return d.sound(bucket, key, value)
}

// sound returns a value that has passed its checksum, or another hub's in its place.
func (d *disk) sound(bucket, key string, packed []byte) ([]byte, error) {
	damage := checkValue(packed)
	if damage == nil {
		return packed, nil
	}
	neverChanges := key != nowKey
	if d.others == nil || !neverChanges {
		return nil, d.damaged(bucket, damage)
	}
	theirs := d.others(Place{bucket, []byte(key)})
	if checkValue(theirs) != nil {
		return nil, d.damaged(bucket, damage)
	}
	slog.Warn("a damaged value of the ledger is replaced with another hub's; check this hub's disk", "in", bucket, "error", damage)
	return theirs, d.store([]record{{bucket, key, theirs}})
}

func (d *disk) damaged(bucket string, cause error) error {
	err := fmt.Errorf("the ledger %s is damaged in its %s, so %w: %w; %s", d.path, bucket, ranking.ErrUnreadable, cause, remedy)
	d.damage.Store(&err)
	return err
}

func withRemedy(err error) error {
	if errors.Is(err, boltfile.ErrDamaged) {
		return fmt.Errorf("%w; %s", err, remedy)
	}
	return err
}
