// Package transfer carries a cloudlet's reports to another by way of a file, and loses nothing of them.
//
// Each line has its report's origin, so a cloudlet saves it once however often it comes, and the hubs count it
// at one cloudlet only. Nothing is guessed here: package importer reads the files that other programs wrote.
package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"crest/internal/cloudlet/carrier"
	"crest/internal/cloudlet/store"
	"crest/internal/model/rules"
)

// Export says which cloudlet's log is written out, and how.
type Export struct {
	Producer, Dir string
	// URL and Token reach the cloudlet if it is running.
	URL, Token string
	// Rules, unless nil, serve for a stopped cloudlet as in carrier.Export.
	Rules *rules.Rules
	// PhotoDir, unless it is empty, gets the photos as they were sent.
	PhotoDir string
}

// Write writes the reports as JSON Lines, and returns how many photos it left out.
func (e Export) Write(ctx context.Context, out io.Writer) (photosLeft int, err error) {
	if e.PhotoDir != "" {
		if err := os.MkdirAll(e.PhotoDir, 0o700); err != nil {
			return 0, err
		}
	}
	err = e.each(ctx, out, func(line *carrier.Line) error {
		if e.PhotoDir == "" {
			photosLeft += len(line.Digests)
			return nil
		}
		return e.namePhotos(line, filepath.Base(e.PhotoDir), func(name string, _ store.Digest, data []byte) error {
			return os.WriteFile(filepath.Join(e.PhotoDir, name), data, 0o600)
		})
	})
	return photosLeft, err
}

// each writes every line, once prepare has seen it.
func (e Export) each(ctx context.Context, out io.Writer, prepare func(*carrier.Line) error) error {
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	write := func(line *carrier.Line) error {
		if err := prepare(line); err != nil {
			return err
		}
		return lines.Encode(line)
	}
	log, err := store.OpenReadOnly(e.Dir, store.WithProducer(e.Producer))
	switch {
	case err == nil:
		defer log.Close()
		err = carrier.Export(ctx, log, e.Rules, write)
	case errors.Is(err, store.ErrInUse):
		if err = e.ask(ctx, write); err != nil && !errors.Is(err, carrier.ErrDamaged) {
			err = fmt.Errorf("it is running, and did not give all its reports: %w; try again, or stop it first", err)
		}
	}
	return err
}

// ask takes the lines from the running cloudlet.
func (e Export) ask(ctx context.Context, each func(*carrier.Line) error) error {
	response, err := exchange(ctx, http.MethodGet, e.URL+carrier.ExportPath, e.Token, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); err == nil; {
		line := new(carrier.Line)
		if err = lines.Decode(line); err == nil {
			err = each(line)
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if failure := response.Trailer.Get(carrier.ErrorTrailer); failure == carrier.ErrDamaged.Error() {
		return carrier.ErrDamaged
	} else if failure != "" {
		return errors.New(failure)
	}
	return nil
}

// namePhotos has a line's photos copied to a folder, and gives it their names, as seen from a file beside that.
func (e Export) namePhotos(line *carrier.Line, folder string, copyPhoto func(name string, digest store.Digest, data []byte) error) error {
	for n, digest := range line.Digests {
		data, err := store.PhotoIn(e.Dir, digest)
		if err != nil {
			slog.Warn("a photo is left out", "report", line.Origin.ID, "error", err) // The other reports may need rescuing from this disk.
			continue
		}
		format, isImage := strings.CutPrefix(http.DetectContentType(data), "image/")
		if !isImage {
			format = ""
		}
		name := fmt.Sprintf("%d-%d", line.Seq, n+1)
		if line.Seq == 0 {
			name = fmt.Sprintf("held-%x", digest[:])
		}
		name, extension := url.PathEscape(e.Producer)+"-"+name, "."+cmp.Or(format, "bin")
		if e.hasOtherPhoto(name+extension, data) {
			name += fmt.Sprintf("-%x", digest[:8])
		}
		name += extension
		if err := copyPhoto(name, digest, data); err != nil {
			return err
		}
		line.Photos = append(line.Photos, folder+"/"+name)
	}
	return nil
}

// hasOtherPhoto reports whether an earlier export has used a name, as it has if a lost report's seq was given out again.
func (e Export) hasOtherPhoto(name string, photo []byte) bool {
	if e.PhotoDir == "" {
		return false
	}
	there, err := os.ReadFile(filepath.Join(e.PhotoDir, name))
	return err == nil && !bytes.Equal(there, photo)
}
