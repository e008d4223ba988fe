package remote

import (
	"encoding/json"
	"net/http"

	"crest/internal/base/serve"
	"crest/internal/model/geo"
)

// leastMoveM is more than the wander of a receiver that stands still.
const leastMoveM = 50

// Position serves POST /v1/position, with which a truck says where it is.
func (a *Amended) Position(w http.ResponseWriter, r *http.Request) {
	refuse := func(status int, why string) { serve.JSON(w, status, map[string]string{"error": why}) }
	var fix struct{ Lat, Lon *float64 }
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<16)).Decode(&fix)
	// A receiver without a fix says 0, 0.
	if err != nil || fix.Lat == nil || fix.Lon == nil || !geo.OnEarth(*fix.Lat, *fix.Lon) || *fix.Lat == 0 && *fix.Lon == 0 {
		refuse(http.StatusBadRequest, `send the position in degrees, as in {"lat": 29.31, "lon": -89.92}`)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	to, was := a.saved.Settings, a.saved.Site
	if was == nil {
		was = (*geo.Point)(a.Settings.Site)
	}
	if to.Site = new(geo.FromDegrees(*fix.Lat, *fix.Lon)); was != nil && was.Distance(*to.Site) < leastMoveM {
		to.Site = was
	} else if err := a.change(r.Context(), to); err != nil {
		refuse(http.StatusServiceUnavailable, "the position cannot be saved: "+err.Error())
		return
	}
	lat, lon := to.Site.Degrees()
	serve.JSON(w, http.StatusOK, map[string]float64{"lat": lat, "lon": lon})
}
