package store

import "errors"

// Scanner is a log, or a view of one.
type Scanner interface {
	Scan(after, through uint64, each func(Saved) error) error
}

// ScanPastDamage is Scan, but passes the seq of each damaged report to skip, and goes on.
func ScanPastDamage(reports Scanner, after, through uint64, each func(Saved) error, skip func(seq uint64)) error {
	err := reports.Scan(after, through, func(saved Saved) error {
		after = saved.Seq
		return each(saved)
	})
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	if through-after <= 1 {
		skip(through)
		return nil
	}
	middle := after + (through-after)/2
	if err := ScanPastDamage(reports, after, middle, each, skip); err != nil {
		return err
	}
	return ScanPastDamage(reports, middle, through, each, skip)
}
