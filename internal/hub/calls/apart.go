package calls

import (
	"context"
	"os"
	"path/filepath"

	"crest/internal/model/call"
)

// CopyTo gives a Register that is to be opened in dir the index as it is now. The two share their blocks.
func (r *Register) CopyTo(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return r.freeze(filepath.Join(dir, indexName))
}

// Admits reports whether a decision would take effect if it were the journal's next entry.
func (r *Register) Admits(ctx context.Context, d *call.Decision) (admits bool, _ error) {
	err := r.viewWhole(ctx, func(x index) error {
		admits = x.check(d) == nil
		return nil
	})
	return admits, err
}

// Adopt commits those of some decisions, made at another node, that the journal lacks. Committing one twice does no harm.
func (r *Register) Adopt(ctx context.Context, decisions []call.Decision) error {
	for i := range decisions {
		d, known := &decisions[i], false
		if err := r.view(func(x index) error { known = x.get(key(decisionsTable, d.Key)) != nil; return nil }); err != nil || ctx.Err() != nil {
			return ErrBehind
		}
		if known {
			continue
		}
		if _, err := r.journal.AddCalls(&call.Entry{At: d.At, Decision: d, Again: true}); err != nil {
			return err
		}
	}
	return nil
}
