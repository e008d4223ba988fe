package calls

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
)

const (
	// loanPatience is how long a checkpoint is kept after another hub last read from it.
	loanPatience = 2 * time.Minute
	// offerPatience leaves time to hash a month's index.
	offerPatience = 30 * time.Minute
	// A message takes about messageBytes in a checkpoint, and messageTime to sort.
	messageBytes, messageTime = 650, 100 * time.Microsecond
	// partsSuffix names the folder in which a checkpoint's files arrive.
	partsSuffix = ".parts"
)

// tender is a checkpoint that a hub holds ready, and how far its journal reached by then.
type tender struct {
	Files   sealed.Listing `json:"files"`
	Entries uint64         `json:"entries"`
}

// Both calls name the hub that asks, since each has a checkpoint of its own.
const (
	checkpointFor  peers.Method[string, tender]        = "/checkpoint"
	checkpointPart peers.Method[partOfLoan, peers.Raw] = "/checkpoint-part"
)

type partOfLoan struct {
	sealed.Part
	Hub  string `json:"hub"`
	Name string `json:"name"`
}

type loan struct {
	*Checkpoint
	expiry *time.Timer
}

// Share lets this hub and the others take each other's checkpoints. Call it before Follow.
func (r *Register) Share(network *peers.Network) {
	var loans sync.Map
	checkpointFor.Serve(network, func(hub string) (tender, error) {
		c, err := r.Checkpoint()
		if err != nil {
			return tender{}, err
		}
		loans.Store(hub, loan{c, time.AfterFunc(loanPatience, c.Remove)})
		return tender{c.Files, r.journal.CallEntries()}, nil
	})
	checkpointPart.Serve(network, func(p partOfLoan) (peers.Raw, error) {
		held, _ := loans.Load(p.Hub)
		lent, ok := held.(loan)
		if !ok || lent.Files[p.Name] != p.File || p.Size == 0 {
			return nil, errors.New("that file is of no checkpoint here")
		}
		lent.expiry.Reset(loanPatience)
		part, err := p.Read(vfs.Default, filepath.Join(lent.Dir, p.Name))
		network.Spare.Wait(context.Background(), len(part))
		return part, err
	})
	r.sortsSooner = func() bool { return network.Spare.IsScarce() && network.Spare.Airtime(messageBytes) > messageTime }
	r.fetch = func(ctx context.Context, path string) (failures error) {
		for _, hub := range network.Others() {
			err := r.fetchFrom(ctx, network, hub, path)
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, err)
		}
		return failures
	}
}

// fetchFrom keeps the files of an attempt that fails, since a later checkpoint has most of them too.
func (r *Register) fetchFrom(ctx context.Context, network *peers.Network, hub, path string) error {
	asking, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	offered, err := checkpointFor.Await(asking, network, hub, network.Self)
	parts := sealed.At(path + partsSuffix)
	whole := filepath.Join(parts.Dir, indexName)
	if err != nil {
		return err
	}
	if err := errors.Join(offered.Files.Check(), os.RemoveAll(whole), durable.MakeDir(whole)); err != nil {
		return err
	}
	var name string
	source := sealed.NewSource(func(ctx context.Context, p sealed.Part) ([]byte, error) {
		return checkpointPart.Await(ctx, network, hub, partOfLoan{p, network.Self, name})
	})
	source.Turn = network.Spare.Turn
	for name = range offered.Files {
		file := offered.Files[name]
		if !parts.Has(file) {
			err = parts.Pull(ctx, file, source)
		}
		if err == nil {
			err = vfs.LinkOrCopy(vfs.Default, parts.Path(file), filepath.Join(whole, name))
		}
		if err != nil {
			return err
		}
	}
	// A checkpoint can be checked only against a journal that has its last entry.
	for began := time.Now(); r.journal.CallEntries() < offered.Entries && time.Since(began) < loanPatience && sleep.For(ctx, retryPause); {
	}
	if err := errors.Join(durable.Sync(whole), os.Rename(whole, path)); err != nil {
		return err
	}
	return os.RemoveAll(parts.Dir)
}
