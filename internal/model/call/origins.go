package call

import (
	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// WriteOrigins appends some origins, none of them zero. One takes a byte or two if it is of the same boot as the one before, or as last.
func WriteOrigins(w *wire.Writer, origins []report.OriginID, last report.OriginID) {
	w.Len(len(origins))
	for _, origin := range origins {
		if sameBoot := origin.Producer == last.Producer && origin.Boot == last.Boot; sameBoot && origin != last {
			w.Int(int64(origin.Counter - last.Counter))
		} else {
			w.Int(0)
			origin.Write(w)
		}
		last = origin
	}
}

// ReadOrigins is the reverse of WriteOrigins.
func ReadOrigins(r *wire.Reader, last report.OriginID) (origins []report.OriginID) {
	for range r.Len() {
		if step := r.Int(); step != 0 {
			last.Counter += uint64(step)
		} else {
			last = report.ReadOriginID(r)
		}
		if last.IsZero() || !fitsJSON(last) {
			r.Fail()
		}
		origins = append(origins, last)
	}
	return origins
}
