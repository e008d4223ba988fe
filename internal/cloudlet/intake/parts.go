package intake

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"reflect"
	"strings"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

const (
	// maxPostingBytes leaves a megabyte for the report and the parts' headers.
	maxPostingBytes = report.MaxPhotos*report.MaxPhotoBytes + 1<<20
	// maxPartHeaderBytes stops a header from growing to the 10 MB that Go allows.
	maxPartHeaderBytes = 32 << 10
	// uploadBufferBytes is the memory that receiving photos takes.
	uploadBufferBytes = 72 << 10
	// readAheadBytes saves a system call for every 4 KB that package multipart asks for.
	readAheadBytes = 32 << 10
)

// posting is what one request to /v1/reports carries.
type posting struct {
	report    report.Report
	hasReport bool
	omitted   report.Omitted
	photos    uploads
}

func (p *posting) readReport(in *body, r io.Reader) error {
	if p.hasReport {
		return refusal{http.StatusBadRequest, "the request has two report parts; send one report a request"}
	}
	data, err := in.readAll(io.LimitReader(r, report.MaxJSONBytes+1))
	if err != nil {
		return err
	}
	p.hasReport = true
	if p.report, p.omitted, err = report.ParseWithOmitted(data); err != nil {
		return invalid(err)
	}
	return nil
}

// boundaryOf reports whether a request is multipart, and what divides its parts.
func boundaryOf(r *http.Request) (string, bool) {
	kind, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return params["boundary"], kind == "multipart/form-data" || kind == "multipart/mixed"
}

// readParts hands each part of a multipart body to read.
func readParts(in *body, boundary string, read func(*multipart.Part) error) error {
	buffer := readAheadBytes
	if in.short() {
		buffer = int(in.request.ContentLength)
	}
	// The line end lets the closing boundary be the body's last bytes.
	source := &partSource{r: io.MultiReader(bufio.NewReaderSize(in, buffer), strings.NewReader("\r\n"))}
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
			err = read(part)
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

func (p *posting) readPart(in *body, part *multipart.Part, s *store.Store) error {
	switch name := part.FormName(); {
	case name == "report":
		return p.readReport(in, part)
	case name == "photo":
		err := p.photos.read(in, part, s)
		if errors.Is(err, report.ErrTooLarge) {
			return invalid(err)
		}
		return err
	case part.FileName() != "":
		// Ignoring it would acknowledge a photo that was not saved.
		return refusal{http.StatusBadRequest, fmt.Sprintf("a file came in a part named %.40q; name each photo's part photo", name)}
	case isReportField(name):
		return refusal{http.StatusBadRequest, fmt.Sprintf(
			`%q came as a part of its own, so nothing was saved; send the report's fields as JSON in one part named report`, name)}
	}
	_, err := io.Copy(io.Discard, part)
	return err
}

func isReportField(name string) bool {
	for field := range reflect.TypeFor[report.Report]().Fields() {
		if tag, _, _ := strings.Cut(field.Tag.Get("json"), ","); tag == name {
			return true
		}
	}
	return false
}

// uploads are the photos of one request.
type uploads []*store.Upload

func (u *uploads) discard() {
	for _, upload := range *u {
		upload.Discard()
	}
}

// read adds a photo. It leaves out one past the limits, and returns report.ErrTooLarge.
func (u *uploads) read(in *body, r io.Reader, s *store.Store) error {
	if err := in.beginUpload(); err != nil {
		return err
	}
	upload, err := s.Receive(io.LimitReader(r, report.MaxPhotoBytes+1))
	if err != nil {
		return err
	}
	switch {
	case upload.Size() == 0: // A browser sends this for a file picker left empty.
	case upload.Size() > report.MaxPhotoBytes:
		err = fmt.Errorf("photo %d is %w, so nothing was saved; send one of at most %d MiB, or the report without it",
			len(*u)+1, report.ErrTooLarge, report.MaxPhotoBytes>>20)
	case len(*u) == report.MaxPhotos:
		err = new(report.Report).Validate(len(*u) + 1)
	default:
		*u = append(*u, upload)
		return nil
	}
	upload.Discard()
	return err
}
