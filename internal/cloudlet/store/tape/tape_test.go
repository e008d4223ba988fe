package tape

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

type pages map[int64][PageBytes]byte

// card is a file behind a cache. As on Linux, a sync that fails leaves its pages in the cache, and never writes them again.
type card struct {
	cache, flash pages
	dirty        []int64
	random       *rand.Rand
	fails        func() bool
	unreadable   func(page int64) bool
}

func newCard(seed uint64) *card {
	return &card{pages{}, pages{}, nil, rand.New(rand.NewPCG(seed, 1)), func() bool { return false }, func(int64) bool { return false }}
}

func (c *card) ReadAt(p []byte, at int64) (n int, _ error) {
	for n < len(p) {
		number := (at + int64(n)) / PageBytes
		if c.unreadable(number) {
			return n, syscall.EIO
		}
		page, cached := c.cache[number]
		if !cached {
			page = c.flash[number]
		}
		n += copy(p[n:], page[(at+int64(n))%PageBytes:])
	}
	return n, nil
}

func (c *card) WriteAt(p []byte, at int64) (n int, _ error) {
	for number := at / PageBytes; n < len(p); number++ {
		if c.fails() {
			return n, syscall.ENOSPC
		}
		var page [PageBytes]byte
		n += copy(page[:], p[n:])
		c.cache[number], c.dirty = page, append(c.dirty, number)
	}
	return n, nil
}

func (c *card) Sync() error {
	if c.fails() {
		c.tear()
		return syscall.EIO
	}
	for _, number := range c.dirty {
		c.flash[number] = c.cache[number]
	}
	c.dirty = nil
	return nil
}

// tear leaves each page that is not synced as it was, as it should be, half of each, or garbled.
func (c *card) tear() {
	for _, number := range c.dirty {
		page, written := c.flash[number], c.cache[number]
		switch c.random.IntN(4) {
		case 1:
			page = written
		case 2:
			copy(page[:c.random.IntN(PageBytes)], written[:])
		case 3:
			page = [PageBytes]byte(noise(c.random, PageBytes))
		}
		c.flash[number] = page
	}
	c.dirty = nil
}

func (c *card) losePower() { c.tear(); clear(c.cache) }

func noise(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

// content is the plain model of a tape.
type content struct {
	state   []byte
	entries [][]byte
}

func contentOf(t *Tape) content {
	c := content{state: t.State()}
	for _, entry := range t.Scan(0) {
		c.entries = append(c.entries, entry)
	}
	return c
}

func (c content) equal(other content) bool {
	return bytes.Equal(c.state, other.state) && slices.EqualFunc(c.entries, other.entries, bytes.Equal)
}

func TestATapeHoldsEveryCommitThatSucceededAndNoPartOfAnother(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		file, spare, random := newCard(seed), newCard(seed+1), rand.New(rand.NewPCG(seed, 2))
		sure := content{state: []byte("first")}
		tried := sure
		if err := Create(file).Finish(sure.state); err != nil {
			t.Fatal(err)
		}
		tape, _, _ := Open(file, spare)
		_ = tape.Spare()
		file.fails = func() bool { return random.IntN(8) == 0 }
		restart := func(powerCut bool) {
			for settled := false; !settled; powerCut = random.IntN(2) == 0 {
				if powerCut {
					file.losePower()
					spare.losePower()
				}
				var err error
				var found Found
				if tape, found, err = Open(file, spare); err != nil {
					t.Fatal(err)
				}
				got := contentOf(tape)
				if !got.equal(sure) && !got.equal(tried) {
					t.Fatalf("it has %d entries, and should have %d or %d", len(got.entries), len(sure.entries), len(tried.entries))
				}
				if settled = tape.Settle(found) == nil; settled {
					sure, tried = got, got
				}
			}
			_ = tape.Spare()
		}
		for range 60 {
			var entries [][]byte
			for range random.IntN(4) {
				entries = append(entries, noise(random, random.IntN(1<<random.IntN(14))))
			}
			tried = content{noise(random, 1+random.IntN(1<<random.IntN(14))), slices.Concat(sure.entries, entries)}
			places, err := tape.Commit(tried.state, entries)
			for i, place := range places {
				var got []byte
				if err := tape.Read(place, random.Int64N(9000), func(e []byte) bool { got = e; return false }); err != nil || !bytes.Equal(got, entries[i]) {
					t.Fatalf("an entry does not read back: %v", err)
				}
			}
			if err == nil {
				sure = tried
			}
			for err != nil && random.IntN(3) > 0 {
				err = tape.Undo()
			}
			if err == nil {
				tried = sure
			}
			if err == nil && random.IntN(3) == 0 {
				spare.fails = file.fails
				err = tape.Spare()
				spare.fails = func() bool { return false }
			}
			if err != nil || random.IntN(4) == 0 {
				restart(random.IntN(2) == 0)
			}
		}
		restart(true)
	})
}

// filled returns a tape of 100 entries, each of which holds all the frames before it as far as they fit.
func filled(t testing.TB) (file, spare *card, want content) {
	file, spare, want.state = newCard(1), newCard(2), []byte("state")
	tape := Create(file)
	for i := range byte(100) {
		tail := tape.newest.Load().tail
		want.entries = append(want.entries, slices.Concat([]byte{i}, tail[:min(len(tail), 600)]))
		if _, err := tape.Commit(want.state, want.entries[i:]); err != nil {
			t.Fatal(err)
		}
	}
	if tape.spare = spare; tape.Spare() != nil || len(spare.dirty) > 0 {
		t.Fatal("the spare is not synced")
	}
	file.losePower()
	spare.losePower()
	return file, spare, want
}

func TestOnlyALastingReadErrorCostsEntriesAndOnlyThoseOfItsPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for lasts, most := range map[time.Duration]int{20 * time.Second: 0, time.Hour: PageBytes/600 + 2} {
			file, spare, want := filled(t)
			heals := time.Now().Add(lasts)
			file.unreadable = func(page int64) bool { return page == BodyAt/PageBytes+5 && time.Now().Before(heals) }
			tape, _, err := Open(file, spare)
			if err != nil {
				t.Fatal(err)
			}
			if lost := len(want.entries) - len(contentOf(tape).entries); lost > most || lost == 0 && most > 0 {
				t.Errorf("errors for %v cost %d entries", lasts, lost)
			}
		}
	})
}

func FuzzDamageGivesNoOtherEntry(f *testing.F) {
	for _, at := range []int64{slotAt(0), slotAt(1) + 30, slotAt(0) + 100, BodyAt, BodyAt + 700, BodyAt + 9000} {
		f.Add(uint32(at), []byte{0xff, 0, 0, 1})
	}
	f.Fuzz(func(t *testing.T, at uint32, garbage []byte) {
		file, spare, want := filled(t)
		start := int64(at) / PageBytes * PageBytes
		page, _ := io.ReadAll(io.NewSectionReader(file, start, PageBytes))
		copy(page[at%PageBytes:], garbage)
		_, _ = file.WriteAt(page, start)
		tape, _, err := Open(file, spare)
		if err != nil {
			t.Fatal(err)
		}
		got := contentOf(tape)
		strange := func(e []byte) bool { return !bytes.Equal(e, want.entries[e[0]]) }
		if slices.ContainsFunc(got.entries, strange) || !slices.IsSortedFunc(got.entries, bytes.Compare) || len(got.entries) < 85 || at < BodyAt && !got.equal(want) {
			t.Errorf("%d entries are left", len(got.entries))
		}
	})
}
