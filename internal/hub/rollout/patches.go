package rollout

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"crest/internal/base/sealed"
	"crest/internal/upgrade/patch"
)

// patches are made one at a time, since each takes a core for some seconds, and about eight times the program's size in memory.
type patches struct {
	mu   sync.Mutex
	made map[patchKey]sealed.File
}

type patchKey struct {
	from, to   sealed.File
	relocating bool
}

// patchTo returns the patch to a program from another, or the program compressed if no hub has that other.
func (r *Rollout) patchTo(ctx context.Context, program, from sealed.File, relocating bool) (sealed.File, error) {
	files, p := r.Stage.Files, &r.patches
	// The first cloudlets may ask before the hub has gathered its bases.
	if !files.Has(from) && (!slices.Contains(r.current().Bases, from) || !r.fetch(ctx, from)) {
		from = sealed.File{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	key, write := patchKey{from, program, relocating}, patch.Make
	if relocating {
		write = patch.MakeRelocating
	}
	if made, ok := p.made[key]; ok && files.Has(made) {
		return made, nil
	}
	next, err := r.readSound(program)
	old, failure := r.readSound(from)
	var packed bytes.Buffer
	if err = errors.Join(err, failure); err == nil {
		err = write(&packed, old, next)
	}
	if err != nil {
		return sealed.File{}, err
	}
	made, err := r.Stage.Write(sealed.File{}, func(w io.Writer) error { _, err := packed.WriteTo(w); return err })
	if p.made == nil {
		p.made = map[patchKey]sealed.File{}
	}
	if err == nil {
		p.made[key] = made
	}
	return made, err
}

// readSound deletes a file that is damaged, so that it is fetched or made again. The zero File is empty.
func (r *Rollout) readSound(f sealed.File) ([]byte, error) {
	if f == (sealed.File{}) {
		return nil, nil
	}
	data, err := os.ReadFile(r.Stage.Files.Path(f))
	if err == nil {
		if err = f.Copy(io.Discard, bytes.NewReader(data)); err != nil {
			err = errors.Join(err, os.Remove(r.Stage.Files.Path(f)))
		}
	}
	return data, err
}
