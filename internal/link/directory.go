package link

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"crest/internal/base/durable"
	"crest/internal/base/wire"
	"crest/internal/model/config"
)

// Directory is the hubs as a cloudlet needs to know them. It comes over a link, so from a hub that the cloudlet already trusts.
type Directory struct {
	// Number is the roster's. A cloudlet takes none that is lower than its own.
	Number      int64
	Keys, Links []string
	// Gone are the addresses of hubs that were removed.
	Gone []string
}

// Digest is never 0.
func (d Directory) Digest() uint32 {
	all := slices.Sorted(slices.Values(slices.Concat(d.Keys, d.Links)))
	return max(crc32.ChecksumIEEE([]byte(strings.Join(all, " "))), 1)
}

// Encode gives about 70 bytes for each hub.
func (d Directory) Encode() []byte {
	var w wire.Writer
	w.Int(d.Number)
	for _, list := range [][]string{d.Keys, d.Links, d.Gone} {
		w.Len(len(list))
		for _, text := range list {
			w.Text(text)
		}
	}
	w.Fixed32(d.Digest())
	return w
}

func decodeDirectory(data []byte) (d Directory, err error) {
	r := wire.NewReader(data)
	d.Number = r.Int()
	for _, list := range []*[]string{&d.Keys, &d.Links, &d.Gone} {
		for range r.Len() {
			*list = append(*list, r.Text())
		}
	}
	if r.Fixed32() != d.Digest() || len(d.Keys) == 0 {
		r.Fail()
	}
	_, err = parseKeys(d.Keys)
	for _, address := range d.Links {
		err = errors.Join(err, config.CheckDial(address))
	}
	return d, errors.Join(r.End(), err)
}

func parseKeys(texts []string) (keys []ed25519.PublicKey, _ error) {
	for _, text := range texts {
		key, err := config.ParsePublicKey(text)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// Following lets a cloudlet follow changes of its hubs.
type Following struct {
	// Files each keep what it has heard. That is dropped if its settings name other hubs than they did then.
	Files []string
	// Dial is the addresses in its settings.
	Dial []string
	// KeysOnly keeps it to the addresses that it was given, as when a relay stands between.
	KeysOnly bool
}

// follower has the newest Directory that a cloudlet knows.
type follower struct {
	Following
	given []string
	// settings is the digest of the Directory in the settings. A file holds that, and then the Directory.
	settings wire.Writer

	mu sync.Mutex
	// known is what it goes by, and kept what it would go by after a restart.
	known, kept Directory
}

// newFollower replaces the options' hubs with any that the cloudlet has heard of since.
func newFollower(o *CloudletOptions) *follower {
	f := &follower{Following: o.Following, given: o.Hubs, known: Directory{Keys: o.HubKeys, Links: o.Following.Dial}}
	f.settings.Fixed32(f.known.Digest())
	for _, path := range f.Files {
		data, _ := os.ReadFile(path) // A hub replaces one that is lost or damaged.
		data, sameSettings := bytes.CutPrefix(data, f.settings)
		if saved, err := decodeDirectory(data); err == nil && sameSettings && saved.Number >= f.known.Number {
			f.known, o.HubKeys, o.Hubs = saved, saved.Keys, f.addressesOf(saved)
		}
	}
	f.kept = f.known
	return f
}

// addressesOf keeps the given addresses that no hub has given up, since the hubs may not know what a NAT calls them.
func (f *follower) addressesOf(d Directory) []string {
	if f.KeysOnly {
		return f.given
	}
	return slices.Concat(d.Links, slices.DeleteFunc(slices.Clone(f.given), func(address string) bool {
		return slices.Contains(d.Links, address) || slices.Contains(d.Gone, address)
	}))
}

// digest is 0 for a cloudlet that follows nothing.
func (f *follower) digest() uint32 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.Files) == 0 {
		return 0
	}
	return f.kept.Digest()
}

func (d *Dialer) takeDirectory(data []byte) {
	f := d.follower
	f.mu.Lock()
	defer f.mu.Unlock()
	next, err := decodeDirectory(data)
	if err != nil || next.Number < f.known.Number {
		return
	}
	for _, path := range f.Files {
		if err := durable.WriteFile(path, slices.Concat(f.settings, data)); err != nil {
			slog.Warn("cannot keep the new list of hubs", "error", err)
		} else {
			f.kept = next
		}
	}
	f.known = next
	slog.Info("the hubs have changed", "addresses", f.addressesOf(next))
	d.mu.Lock()
	d.hubKeys, _ = parseKeys(next.Keys) // decodeDirectory has checked them, and the addresses
	d.mu.Unlock()
	_ = d.names.set(f.addressesOf(next), nil)
	d.names.refresh()
	d.setTargets()
}
