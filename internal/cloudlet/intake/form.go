package intake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"strings"

	"crest/internal/cloudlet/store"
	"crest/internal/photo"
	"crest/internal/report"
)

const (
	// maxFormBytes leaves a megabyte for the report and the parts' headers.
	maxFormBytes = report.MaxPhotos*report.MaxPhotoBytes + 1<<20
	// maxPartHeaderBytes stops a header from growing to the 10 MB that Go allows.
	maxPartHeaderBytes = 32 << 10
	// uploadBufferBytes is the memory that receiving photos takes.
	uploadBufferBytes = 48 << 10
)

// form is what one request to save a report carries.
type form struct {
	report    report.Report
	hasReport bool
	photos    []*store.Upload
}

func (f *form) discard() {
	for _, p := range f.photos {
		p.Discard()
	}
}

func (f *form) readReport(in *body, r io.Reader) error {
	if f.hasReport {
		return refusal{http.StatusBadRequest, "the request has two report parts; send one report a request"}
	}
	data, err := in.readAll(io.LimitReader(r, report.MaxJSONBytes+1))
	if err != nil {
		return err
	}
	f.hasReport = true
	if f.report, err = report.Parse(data); err != nil {
		return invalid(err)
	}
	return nil
}

func (f *form) readMultipart(in *body, boundary string, s *store.Store) error {
	in.limit(maxFormBytes, "send fewer or smaller photos")
	if err := in.hold(uploadBufferBytes); err != nil {
		return err
	}
	// The line end lets the closing boundary be the body's last bytes.
	source := &partSource{r: io.MultiReader(in, strings.NewReader("\r\n"))}
	parts := multipart.NewReader(source, boundary)
	for {
		source.left = maxPartHeaderBytes
		part, err := parts.NextPart()
		if errors.Is(err, io.EOF) {
			_, err = io.Copy(io.Discard, in)
			return err
		}
		if err == nil {
			source.left = math.MaxInt
			err = f.readPart(in, part, s)
		}
		if _, explained := errors.AsType[refusal](err); explained {
			return err
		}
		if err != nil {
			return refusal{http.StatusBadRequest, fmt.Sprintf(
				"the multipart body is malformed or cut short (%.100s); send a report part and photo parts", err)}
		}
	}
}

// partSource feeds a multipart.Reader, and fails once it has given left bytes. It
// never returns io.EOF, which that reader would pass on from the middle of a
// part's header as if the body were complete.
type partSource struct {
	r    io.Reader
	left int
}

func (s *partSource) Read(p []byte) (int, error) {
	if s.left <= 0 {
		return 0, errors.New("a part's header is too long")
	}
	n, err := s.r.Read(p)
	s.left -= n
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (f *form) readPart(in *body, part *multipart.Part, s *store.Store) error {
	switch name := part.FormName(); {
	case name == "report":
		return f.readReport(in, part)
	case name == "photo":
		return f.readPhoto(part, s)
	case part.FileName() != "":
		// Ignoring it would acknowledge a photo that was not saved.
		return refusal{http.StatusBadRequest, fmt.Sprintf("a file came in a part named %.40q; name each photo's part photo", name)}
	}
	_, err := io.Copy(io.Discard, part)
	return err
}

func (f *form) readPhoto(r io.Reader, s *store.Store) error {
	upload, err := s.Receive(io.LimitReader(r, report.MaxPhotoBytes+1))
	if err != nil {
		return err
	}
	if upload.Size() == 0 { // A browser sends this for a file picker left empty.
		upload.Discard()
		return nil
	}
	f.photos = append(f.photos, upload)
	if upload.Size() > report.MaxPhotoBytes {
		return refusal{http.StatusRequestEntityTooLarge, fmt.Sprintf(
			"photo %d is larger than %d MiB, so nothing was saved; send a smaller one, or the report without it",
			len(f.photos), report.MaxPhotoBytes>>20)}
	}
	if len(f.photos) > report.MaxPhotos {
		return invalid(f.report.Validate(len(f.photos)))
	}
	return nil
}

// inspect returns a warning for each photo that crest cannot show. It refuses a
// report that would have nothing else to say.
func (h *handler) inspect(ctx context.Context, f *form) (warnings []string, err error) {
	var cause error
	for i, upload := range f.photos {
		if err := h.inspecting.Acquire(ctx, upload.Size()); err != nil {
			return nil, err
		}
		// If the disk could not hold the photo, saving it says so.
		if data, err := upload.Bytes(); err == nil {
			if cause = photo.Check(data); cause != nil {
				warnings = append(warnings, fmt.Sprintf("the report is saved, but photo %d cannot be shown: %v", i+1, cause))
			}
		}
		h.inspecting.Release(upload.Size())
	}
	if f.report.Empty() && len(warnings) == len(f.photos) {
		return nil, refusal{http.StatusUnsupportedMediaType, fmt.Sprintf(
			"the report has no text, no tag and no photo that can be shown: %v", cause)}
	}
	return warnings, nil
}
