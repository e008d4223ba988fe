package calls

import "math"

// History returns all of a row's. Unlike Row, it takes no time for each other row of the same sender.
func (r *Register) History(id string) (history []Past, err error) {
	err = r.view(func(x index) error {
		found := x.rowByID(hashOf(id))
		if found == nil {
			return r.unknown()
		}
		history = x.present(found, math.MaxInt, math.MaxInt).History
		return nil
	})
	return history, err
}
