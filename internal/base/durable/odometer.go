package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// An Odometer tells a file from an older copy of it, even from one that was written over it in place.
//
// It is an empty file in a folder beside that file, and its name is a count that only rises.
// The file holds a Seal with that count. Copying files back either leaves the newer name
// where it is, or makes the older name anew, with another birth. Only an image of the
// disk's blocks puts back both, and the disk's serial number tells if that is on another disk.
//
// Write the Next seal into the file, durably, and then Show it. So the count is never ahead
// of the file, and no crash raises a false alarm. Nor does a change of owner, mode or times.
type Odometer struct {
	dir string
	now Seal
}

// Seal is what a file holds, so that its Odometer can vouch for it. The zero Seal is that of a new file.
type Seal struct {
	// File and Odometer are hashes of their births.
	File     uint64 `json:"file"`
	Odometer uint64 `json:"odometer"`
	Count    uint64 `json:"count"`
	// Path is a hash of where the file lay.
	Path uint64 `json:"path"`
	// Disk is a hash of its disk's serial number, or 0.
	Disk uint64 `json:"disk,omitempty"`
}

// SealOfBirth returns the Seal of a file that holds only its own Birth.
func SealOfBirth(birth string) Seal { return Seal{File: xxhash.Sum64String(birth)} }

// OdometerDir returns the folder of a file's Odometer.
func OdometerDir(file string) string { return file + ".odometer" }

// OpenOdometer opens the Odometer of a file that exists, or starts one at 0.
// Along with an error, it returns one that knows only the file's birth.
func OpenOdometer(file string) (*Odometer, error) {
	o := &Odometer{dir: OdometerDir(file), now: SealOfBirth(Birth(file))}
	whole, _ := filepath.Abs(file) // It fails only without a working folder.
	o.now.Path, o.now.Disk = xxhash.Sum64String(whole), diskSerial(file)
	count, err := o.keepHighest()
	if err == nil {
		path := o.path(count)
		o.now.Count, o.now.Odometer = count, xxhash.Sum64String(Birth(path)+subvolume(path))
	}
	return o, err
}

func (o *Odometer) path(count uint64) string {
	return filepath.Join(o.dir, strconv.FormatUint(count, 10))
}

// keepHighest leaves one count in the folder.
func (o *Odometer) keepHighest() (highest uint64, _ error) {
	entries, _ := os.ReadDir(o.dir) // If it cannot be read, making it says why.
	found := false
	for _, entry := range entries {
		count, err := strconv.ParseUint(entry.Name(), 10, 63)
		if err != nil {
			continue
		}
		if found {
			_ = os.Remove(o.path(min(count, highest))) // One that stays decides nothing.
		}
		highest, found = max(count, highest), true
	}
	if found {
		return highest, nil
	}
	return 0, errors.Join(MakeDir(o.dir), os.WriteFile(o.path(0), nil, 0o600), Sync(o.dir))
}

// Behind returns how far the count has moved since a Seal was shown. sameFiles is false
// if the Odometer is itself a copy, or was deleted, and then nothing tells how far.
func (o *Odometer) Behind(s Seal) (steps uint64, sameFiles bool) {
	steps = o.now.Count - min(s.Count, o.now.Count)
	if onAnotherDisk := s.Disk != 0 && o.now.Disk != 0 && s.Disk != o.now.Disk; onAnotherDisk {
		return steps, false
	}
	if s.Odometer != 0 && s.Odometer == o.now.Odometer {
		return steps, true
	}
	hasNone, leftItBehind := s.Odometer == 0 || o.now.Odometer == 0, s.Path != o.now.Path
	onlyTheBirthTells := o.now.Count == 0 && (hasNone || leftItBehind)
	return steps, onlyTheBirthTells && s.File == o.now.File
}

// Vouches reports whether a file with this Seal is the original, as it was last written.
func (o *Odometer) Vouches(s Seal) bool {
	steps, sameFiles := o.Behind(s)
	return sameFiles && steps == 0
}

// Next returns a Seal that is some steps beyond both the Odometer and the one that the file held.
func (o *Odometer) Next(held Seal, steps uint64) Seal {
	next := o.now
	next.Count = max(max(next.Count, held.Count)+steps, 1)
	return next
}

// Show moves the count to that of a Seal from Next. It waits for no disk, since a count that stays behind does no harm.
func (o *Odometer) Show(s Seal) {
	if s.Count > o.now.Count && os.Rename(o.path(o.now.Count), o.path(s.Count)) == nil {
		o.now = s
	}
}
