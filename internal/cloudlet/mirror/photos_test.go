package mirror

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func (n *node) photoPath(name string) string {
	return filepath.Join(n.dir, "photos", fmt.Sprintf("%x", sha256.Sum256([]byte("photo of "+name))))
}

// hidePhoto makes each read of a photo fail, though not as that of an absent file does.
func (n *node) hidePhoto(name string) (heal func()) {
	path := n.photoPath(name)
	must(n.t, os.Rename(path, path+".aside"))
	must(n.t, os.Symlink(path, path))
	return func() { must(n.t, os.Rename(path+".aside", path)) }
}

// awaitVerdict returns once the keeper has met an error that it did not have before, or is in step.
func (s *site) awaitVerdict() {
	eventually(s.t, "the photo is tried", func() bool {
		now := s.cloudlet.keeper.Status()
		return now.State == "in-step" || strings.Contains(now.Error, "photos")
	})
}

func TestAPhotoThatCannotBeReadForAWhileReachesTheMirror(t *testing.T) {
	s, c, id := scenario(t)
	s.stopMirror()
	must(t, c.save("c").Err)
	heal := c.hidePhoto("c")
	s.startMirror()
	s.awaitVerdict()
	heal()
	s.wantBoth(seqs{"a": 1, "b": 2, "c": 3}, id, true)
}

func TestAPhotoThatTheMirrorCannotReadForAWhileIsRestored(t *testing.T) {
	s, _, id := scenario(t)
	heal := s.mirror.hidePhoto("b")
	s.loseDisk("")
	s.startCloudlet()
	s.awaitVerdict()
	heal()
	s.awaitStep()
	if _, err := os.Stat(s.cloudlet.photoPath("b")); err != nil {
		t.Fatal(err)
	}
	s.wantBoth(seqs{"a": 1, "b": 2}, id, true)
}

func TestARetryIsMirroredOnlyWithItsPhoto(t *testing.T) {
	s, c, _ := scenario(t)
	s.stopMirror()
	must(t, c.save("c").Err)
	must(t, os.Remove(c.photoPath("c")))
	s.startMirror()
	s.awaitStep()
	eventually(t, "the retry is mirrored", func() bool { return c.save("c").Mirrored })
	for _, n := range []*node{c, s.mirror} {
		if got, err := n.names(); len(got) != 3 || err != nil {
			t.Errorf("it holds %v, %v", got, err)
		}
	}
}

// A link that breaks before all the photos of one extract are across would otherwise never get further.
func TestAPhotoThatTheMirrorHasIsNotSentAgain(t *testing.T) {
	s, c, id := scenario(t)
	s.stopMirror()
	must(t, c.save("c").Err)
	must(t, os.WriteFile(s.mirror.photoPath("c"), []byte("photo of c"), 0o600))
	before, err := os.Stat(s.mirror.photoPath("c"))
	must(t, err)
	s.startMirror()
	s.wantBoth(seqs{"a": 1, "b": 2, "c": 3}, id, true)
	if after, err := os.Stat(s.mirror.photoPath("c")); err != nil || !os.SameFile(before, after) {
		t.Errorf("it was written again: %v", err)
	}
}
