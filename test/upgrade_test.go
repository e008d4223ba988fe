package test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"crest/internal/model/report"
)

// The archive holds a cloudlet's folder as commit 481f85f left it after some
// rankings, what that commit's `crest export --photos` printed, and the one photo.
func TestAnEarlierVersionsFolderOpensWhole(t *testing.T) {
	t.Parallel()
	r := lay(t, 1, "--epoch", "1s", "--window", "all")
	archive, err := zip.OpenReader("testdata/cloudlet-481f85f.zip")
	r.must(err)
	defer archive.Close()
	state, err := fs.Sub(archive, "state")
	r.must(err)
	r.must(os.CopyFS(r.Cluster.Cloudlets[0].Dir, state))

	photos := filepath.Join(t.TempDir(), "photos")
	exported, err := r.crest("export", "--dir", r.Dir, "p0", "--photos", photos)
	r.must(err)
	// Each report gains its origin, a photo its digest, and the report without an id another field.
	origin := regexp.MustCompile(`,"crest_origin":\{"id":"p0:[^}]*\}`)
	if got := len(origin.FindAllString(exported, -1)); got != strings.Count(exported, "\n") {
		t.Errorf("only %d lines have an origin", got)
	}
	exported = origin.ReplaceAllString(exported, "")
	exported = strings.Replace(exported, `,"record_hash":"e85718c4e853e38f"`, "", 1)
	original, _ := fs.ReadFile(archive, "roof.jpg")
	exported = strings.Replace(exported, fmt.Sprintf(`,"photo_sha256":["%x"]`, sha256.Sum256(original)), "", 1)
	if want, _ := fs.ReadFile(archive, "export.jsonl"); exported != string(want) {
		t.Errorf("the export has changed:\n%s", exported)
	}
	if got, err := os.ReadFile(filepath.Join(photos, "p0-301-1.jpeg")); err != nil || !bytes.Equal(got, original) {
		t.Errorf("the photo has changed: %v", err)
	}

	r.up()
	for seq, id := range map[uint64]string{1: "1", 300: "300"} {
		retry := bridge("a" + id)
		retry.Reporter = "r" + id
		if receipt, status := r.send(0, retry); status != http.StatusOK || receipt.Seq != seq {
			t.Errorf("a retry of report %d got %d, %+v", seq, status, receipt)
		}
	}
	if receipt, _ := r.send(0, &report.Report{Text: "Gas leak"}); receipt.Seq != 303 {
		t.Errorf("the next report got %+v", receipt)
	}
}
