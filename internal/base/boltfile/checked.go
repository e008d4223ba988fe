package boltfile

import (
	"errors"
	"os"
)

// CreateChecked is Create, after a Check of a file that exists.
func CreateChecked(path string) (DB, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		reader, err := Open(path, true) // its lock keeps writers out
		if err != nil {
			return DB{}, err
		}
		if err := errors.Join(Check(path), reader.Close()); err != nil {
			return DB{}, err
		}
	}
	return Create(path)
}
