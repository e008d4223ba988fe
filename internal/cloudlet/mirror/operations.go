package mirror

import (
	"context"
	"math"

	"crest/internal/cloudlet/store"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
)

// A mirror learns of operations and purges with the log's state, and erases its own copy.

// keepErasing returns once ctx ends.
func (s *Server) keepErasing(ctx context.Context) {
	s.log.KeepErasing(ctx, func([]store.Digest) error {
		box, err := s.openOutbox()
		if err != nil {
			return err
		}
		list, _ := s.log.Operations()
		return box.KeepOnly(homeward.SieveFor(list, math.MaxInt64))
	})
}

// Progress returns what the mirror has last said of the purges.
func (k *Keeper) Progress() operation.Progress {
	if p := k.progress.Load(); p != nil {
		return *p
	}
	return operation.Progress{}
}

// askProgress asks while some purge is not known to be done. An earlier release's mirror says that it has done none.
func (k *Keeper) askProgress(s *session) error {
	list, _ := k.log.Operations()
	if len(list.Purged()) == 0 || s.hasErased.Covers(list) {
		return nil
	}
	extract, err := s.read(s.held)
	if err == nil {
		s.hasErased = extract.Progress()
		k.progress.Store(new(s.hasErased))
	}
	return err
}
