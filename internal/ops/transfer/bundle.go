package transfer

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"crest/internal/cloudlet/carrier"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/homeward"
)

// A bundle is a zip file with an export, its photos, the decisions that the hubs lack, and a signed manifest of them all.
const (
	manifestFile = "manifest.json"
	reportsFile  = "reports.jsonl"
	newsFile     = "news.json"
	photosFolder = "photos"
	// parcelBytes lets a neighbour send a part of the news over the smallest budget.
	parcelBytes = 1500
	// maxListBytes bounds the manifest and the news.
	maxListBytes = 256 << 20
)

type news = []*homeward.Signed[[]homeward.Item]

// Contents counts what a bundle holds.
type Contents struct {
	Reports, Photos, Decisions int
	// Damaged means that it lacks some reports that could not be read.
	Damaged bool
}

// WriteBundle writes a cloudlet's bundle, and signs it with the key in a file.
func (e Export) WriteBundle(ctx context.Context, out io.Writer, cluster, keyFile string, withPhotos bool) (c Contents, _ error) {
	key, err := link.PrivateKey(keyFile)
	if err != nil {
		return c, err
	}
	manifest := homeward.Manifest{Cluster: cluster, Taken: time.Now().UTC(), Files: map[string]string{}}
	if manifest.PublicKey, err = link.PublicKey(keyFile); err != nil {
		return c, err
	}
	archive := zip.NewWriter(out)
	add := func(name string, write func(io.Writer) error) error {
		header := &zip.FileHeader{Name: name, Method: zip.Deflate}
		if strings.HasPrefix(name, photosFolder) {
			header.Method = zip.Store // A photo is compressed already.
		}
		file, err := archive.CreateHeader(header)
		sum := sha256.New()
		if err == nil {
			err = write(io.MultiWriter(file, sum))
		}
		manifest.Files[name] = fmt.Sprintf("%x", sum.Sum(nil))
		return err
	}
	// The decisions are read first, so that the bundle has every report that they name.
	box, err := outbox.Open(e.Dir)
	if err != nil {
		return c, err
	}
	var parcels news
	for items := box.Owed(); len(items) > 0; {
		some := homeward.Fitting(items, parcelBytes)
		parcels, items = append(parcels, homeward.Sign(e.Producer, some, key)), items[len(some):]
	}
	c.Decisions = box.WaitingDecisions()
	var photos []photoFile
	err = cmp.Or(add(newsFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(parcels) }), add(reportsFile, func(w io.Writer) error {
		return e.each(ctx, w, func(line *carrier.Line) error {
			if c.Reports++; withPhotos {
				return e.namePhotos(line, photosFolder, func(name string, digest store.Digest, _ []byte) error {
					photos = append(photos, photoFile{photosFolder + "/" + name, digest})
					return nil
				})
			}
			return nil
		})
	}))
	if c.Damaged = errors.Is(err, carrier.ErrDamaged); c.Damaged {
		err = nil
	}
	for ; err == nil && c.Photos < len(photos); c.Photos++ {
		err = add(photos[c.Photos].name, func(w io.Writer) error {
			data, err := store.PhotoIn(e.Dir, photos[c.Photos].digest)
			if err == nil {
				_, err = w.Write(data)
			}
			return err
		})
	}
	signed := homeward.Sign(e.Producer, manifest, key)
	return c, cmp.Or(err, add(manifestFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(signed) }), archive.Close())
}

type photoFile struct {
	name   string
	digest store.Digest
}

// Bundle is one that has been checked against its manifest, and unpacked.
type Bundle struct {
	Node string
	homeward.Manifest
	news news
	dir  string
}

var errNoBundle = errors.New("it is no bundle, or it is cut short or damaged; take another with `crest bundle take`")

// OpenBundle unpacks a bundle in a temporary folder. keyOf gives the key that must have signed it, given the one that it names.
func OpenBundle(path string, keyOf func(node, claimed string) (string, error)) (_ *Bundle, err error) {
	archive, err := zip.OpenReader(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err != nil {
		return nil, errNoBundle
	}
	defer archive.Close()
	var signed homeward.Signed[homeward.Manifest]
	var claimed homeward.Manifest
	if readJSON(archive, manifestFile, &signed) != nil || json.Unmarshal(signed.Text, &claimed) != nil {
		return nil, errNoBundle
	}
	key, err := keyOf(signed.Node, claimed.PublicKey)
	if err != nil {
		return nil, err
	}
	b := &Bundle{Node: signed.Node}
	if b.Manifest, err = signed.Open(key); err != nil {
		return nil, err
	}
	if b.dir, err = os.MkdirTemp("", "crest-bundle-"); err != nil {
		return nil, err
	}
	for name, sum := range b.Files {
		if err = b.unpack(archive, name, sum); err != nil {
			return nil, errors.Join(fmt.Errorf("%.80q: %w", name, err), b.Close())
		}
	}
	if b.Files[reportsFile] == "" || readJSON(os.DirFS(b.dir), newsFile, &b.news) != nil {
		return nil, errors.Join(errNoBundle, b.Close())
	}
	return b, nil
}

func readJSON(files fs.FS, name string, into any) error {
	file, err := files.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return json.NewDecoder(io.LimitReader(file, maxListBytes)).Decode(into)
}

func (b *Bundle) unpack(archive fs.FS, name, sum string) error {
	from, err := archive.Open(name) // It refuses a name that leads out of the folder.
	if err != nil {
		return errNoBundle
	}
	defer from.Close()
	path := filepath.Join(b.dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	got := sha256.New()
	_, err = io.Copy(io.MultiWriter(to, got), from)
	if err = errors.Join(err, to.Close()); err == nil && fmt.Sprintf("%x", got.Sum(nil)) != sum {
		err = homeward.ErrForged
	}
	return err
}

// Close removes the unpacked files.
func (b *Bundle) Close() error { return os.RemoveAll(b.dir) }
