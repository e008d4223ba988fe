package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"crest/internal/model/report"
)

// linkPatience bounds the wait for a cloudlet that has just started, or is changing hubs.
const linkPatience = 10 * time.Second

// checkCounted returns an error if rows are at a cloudlet that may be retired: no hub has listed it, and none answers it.
func (s *sender) checkCounted(ctx context.Context) error {
	cutOff := make([]string, len(s.router.cloudlets))
	s.atServing(func(to int) {
		cloudlet := s.router.cloudlets[to]
		if cloudlet.Listed || !s.used[to] || s.lost[to] {
			return
		}
		err := persist(ctx, min(s.patience, linkPatience), func(error) {}, func() error {
			_, end, err := s.trySearch(ctx, to, encode(report.Search{}))
			switch {
			case err != nil:
				return err
			case end.Link == report.CutOff || end.Link == report.NeverLinked:
				return errors.New("no hub answers it")
			}
			return nil
		})
		if err != nil {
			cutOff[to] = cloudlet.ID
		}
	})
	if cutOff = slices.DeleteFunc(cutOff, func(id string) bool { return id == "" }); len(cutOff) == 0 {
		return nil
	}
	return fmt.Errorf("the rows are saved, but cloudlet %.200s is cut off or retired. If it is only cut off, they count once its link is back. "+
		"If `crest fleet` shows it as retired or revoked, they never do: import the file again, with --dir once a hub answers or --to another cloudlet",
		strings.Join(cutOff, ", "))
}
