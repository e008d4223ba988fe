package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime/multipart"
	"os"
	"path/filepath"
	"strings"

	"crest/internal/model/report"
	"crest/internal/photo"
)

// multipart returns the report with its photos as the body of a request.
func (it *item) multipart(folder string) (contentType string, body []byte, err error) {
	var buffer bytes.Buffer
	form := multipart.NewWriter(&buffer)
	if err := form.WriteField("report", string(it.json())); err != nil {
		return "", nil, err
	}
	for _, name := range it.Photos {
		if err := attach(form, folder, name); err != nil {
			return "", nil, photoError(name, err)
		}
	}
	err = form.Close()
	return form.FormDataContentType(), buffer.Bytes(), err
}

func photoError(name string, err error) error {
	return fmt.Errorf("photo %.80q: %w: put it in the imported file's folder or in media/ there, or leave photos out with --column photos=", name, err)
}

// findPhotos returns the error that sending the item would meet.
func (it *item) findPhotos(folder string) error {
	for _, name := range it.Photos {
		file, err := openPhoto(folder, name)
		if err != nil {
			return photoError(name, err)
		}
		_ = file.Close() // it was not even read
	}
	return nil
}

// locatePhotos gives a report that is not sent the position that a cloudlet would find in its photos.
func (it *item) locatePhotos(folder string) {
	for _, name := range it.Photos {
		if it.PhotoLocation != nil {
			return
		}
		file, err := openPhoto(folder, name)
		if err != nil {
			continue // The text can be read without it.
		}
		data, _ := io.ReadAll(io.LimitReader(file, report.MaxPhotoBytes))
		_ = file.Close() // it was only read
		if lat, lon, accuracyM, ok := photo.Position(data); ok {
			it.PhotoLocation = &report.Location{Lat: lat, Lon: lon, AccuracyM: accuracyM}
		}
	}
}

// photoFolders are where exports put the photos that they name without a folder.
var photoFolders = []string{"media", "attachments", "photos", "images"}

// openPhoto stays inside folder, so that a file from a stranger cannot have other
// files of this machine sent.
func openPhoto(folder, name string) (*os.File, error) {
	name = strings.ReplaceAll(name, `\`, "/")
	file, err := os.OpenInRoot(folder, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	for _, below := range photoFolders {
		if file, err := os.OpenInRoot(folder, below+"/"+name); err == nil {
			return file, nil
		}
	}
	return nil, err
}

func attach(form *multipart.Writer, folder, name string) error {
	file, err := openPhoto(folder, name)
	if err != nil {
		return err
	}
	defer file.Close()
	part, err := form.CreateFormFile("photo", filepath.Base(name))
	if err != nil {
		return err
	}
	// The cloudlet refuses the one byte too many, and says why.
	_, err = io.Copy(part, io.LimitReader(file, report.MaxPhotoBytes+1))
	return err
}
