// Package operation names the drills and real emergencies that one cluster serves in turn.
// journal/operations.md explains the design.
package operation

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// ID is the Unix millisecond at which an operation began, by the hubs' clock. A cluster's first operation has 0.
type ID int64

// Time returns when the operation began.
func (id ID) Time() time.Time { return time.UnixMilli(int64(id)).UTC() }

// Unnamed is what commands call a cluster's first operation.
const Unnamed = "unnamed"

// Operation is one drill or real emergency. It ends when the next begins.
type Operation struct {
	ID ID `json:"id"`
	// Name is empty in a cluster's first operation.
	Name  string `json:"name,omitempty"`
	Drill bool   `json:"drill,omitempty"`
	// By is who began it, if that is still known.
	By string `json:"by,omitempty"`
	// Drift is how far some cloudlet's clock may have fallen behind by the time that it began.
	Drift time.Duration `json:"drift_ns,omitempty"`
	// Unwarned, in a drill that has ended, are the cloudlets whose forms may never have said so. What they saved is real.
	Unwarned []string `json:"unwarned,omitempty"`
	// Purged is zero unless its records are to be deleted everywhere.
	Purged Purge `json:"purged,omitzero"`
}

// Purge records who had an operation deleted, and at which Unix millisecond.
type Purge struct {
	By string `json:"by,omitempty"`
	At int64  `json:"at"`
}

// Title is the name that commands show and take.
func (o Operation) Title() string { return cmp.Or(o.Name, Unnamed) }

// IsPurged reports whether its records are to be deleted.
func (o Operation) IsPurged() bool { return o.Purged.At != 0 }

var goodName = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN ._-]{0,63}$`)

// CheckName refuses a name that could not stand in an address or a file's name.
func CheckName(name string) error {
	if !goodName.MatchString(name) || strings.TrimSpace(name) != name {
		return fmt.Errorf("%q cannot name an operation; use up to 64 letters, digits, spaces, '.', '_' or '-', and begin with a letter or digit", name)
	}
	return nil
}

// List holds a cluster's operations by rising ID. It is empty until the first has ended. It is never changed, only replaced.
type List []Operation

// Running returns the last.
func (l List) Running() Operation {
	if len(l) == 0 {
		return Operation{}
	}
	return l[len(l)-1]
}

// Named finds an operation by its Title, in any case.
func (l List) Named(title string) (_ Operation, found bool) {
	if i := slices.IndexFunc(l, func(o Operation) bool { return strings.EqualFold(o.Title(), title) }); i >= 0 {
		return l[i], true
	}
	return Operation{}, false
}

// Index returns the place of an operation, or where it would go.
func (l List) Index(id ID) (_ int, found bool) {
	return slices.BinarySearchFunc(l, id, func(o Operation, id ID) int { return cmp.Compare(o.ID, id) })
}

// Join returns all that either list knows.
func (l List) Join(other List) List {
	if len(other) == 0 {
		return l
	}
	both := slices.Clone(l)
	for _, o := range other {
		if i, found := both.Index(o.ID); !found {
			both = slices.Insert(both, i, o)
		} else {
			known := &both[i]
			known.By, known.Drill = cmp.Or(known.By, o.By), known.Drill || o.Drill
			if len(known.Unwarned) == 0 {
				known.Unwarned = o.Unwarned
			}
			if known.Purged.By == "" && o.IsPurged() {
				known.Purged = o.Purged
			}
		}
	}
	return both
}

// Covers reports whether l knows of every operation and purge that other does.
func (l List) Covers(other List) bool {
	return !slices.ContainsFunc(other, func(o Operation) bool {
		i, found := l.Index(o.ID)
		return !found || o.IsPurged() && !l[i].IsPurged()
	})
}

// WithoutAuthors returns the list as cloudlets keep it.
func (l List) WithoutAuthors() List {
	l = slices.Clone(l)
	for i := range l {
		l[i].By, l[i].Purged.By = "", ""
	}
	return l
}

// Purged lists the operations whose records are to be deleted.
func (l List) Purged() (ids []ID) {
	for _, o := range l {
		if o.IsPurged() {
			ids = append(ids, o.ID)
		}
	}
	return ids
}
