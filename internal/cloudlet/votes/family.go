package votes

import (
	"errors"

	"crest/internal/cloudlet/store"
	"crest/internal/step/tally"
)

// join makes a vote name the first report of its family. The cache starts in the
// midst of the log, so it reads back through the corrections that it has not seen.
func (c *Cache) join(vote *tally.Vote, reporter string) error {
	for vote.Corrects != 0 && vote.Corrects <= c.from {
		earlier, err := c.store.Get(vote.Corrects)
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return err
		}
		if earlier.Seq == 0 || earlier.Report.Reporter != reporter {
			break
		}
		if first := c.reader.Rules.Standing(c.producer, &earlier.Report); first != nil {
			vote.Roaming |= tally.RoamingOf(first) & tally.CorrectsElsewhere
		}
		if earlier.Report.Corrects == 0 || earlier.Report.Corrects >= earlier.Seq {
			break
		}
		vote.Corrects = earlier.Report.Corrects
	}
	c.families.Join(vote)
	return nil
}
