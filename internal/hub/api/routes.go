package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"crest/internal/hub/access"
)

// handler returns an error only before it has written anything.
type handler = func(http.ResponseWriter, *http.Request) error

// route is one request that the hub takes, and the least role that may make it.
type route struct {
	method, path string
	least        access.Role
	handle       handler
}

// routes lists every request that needs a token. What a viewer may ask for is
// redacted; what cannot be, such as the rulings and the steps, needs a commander.
func (s *server) routes() []route {
	const get, post, put = http.MethodGet, http.MethodPost, http.MethodPut
	return slices.Concat(s.upkeepRoutes(), s.sceneRoutes(), s.operationRoutes(), []route{
		{get, "/v1/rankings/{name}", access.Feed, s.getRanking},
		{get, "/v1/districts/{district}/rankings/{name}", access.Feed, s.getRanking},
		{get, "/v1/alerts.atom", access.Feed, s.getAlerts},
		{get, "/v1/incidents.geojson", access.Feed, s.layer(s.incidentFeatures)},
		{get, "/v1/fleet.geojson", access.Feed, s.layer(s.fleetFeatures)},
		{get, "/v1/calls.csv", access.Feed, s.withCalls(s.exportCalls(s.callsCSV))},
		{get, "/v1/calls.geojson", access.Feed, s.withCalls(s.exportCalls(s.callsGeoJSON))},
		{get, "/v1/calls.kml", access.Feed, s.withCalls(s.exportCalls(s.callsKML))},
		{get, "/v1/calls.cot", access.Feed, s.withCalls(s.exportCalls(s.callsCoT))},

		{get, "/v1/calls", access.Viewer, s.withCalls(s.getCalls)},
		{get, "/v1/calls/{id}", access.Viewer, s.withCalls(s.limited(s.getCall))},
		{get, "/v1/local/ranking", access.Viewer, s.getLocalRanking},
		{get, "/v1/rankings/stream", access.Viewer, s.stream},
		{get, "/v1/districts", access.Viewer, s.limited(s.getDistricts)},
		{get, "/v1/epochs", access.Viewer, s.limited(s.getEpochs)},
		{get, "/v1/events", access.Viewer, s.limited(s.getEvents)},
		{get, "/v1/incidents", access.Viewer, s.limited(s.getIncidents)},
		{get, "/v1/incidents/{id}", access.Viewer, s.limited(s.getIncident)},
		{get, "/v1/search", access.Viewer, s.limited(s.getSearch)},
		{get, "/v1/turnover", access.Viewer, s.withCalls(s.limited(s.getTurnover))},
		{get, "/v1/late", access.Viewer, s.limited(s.getLate)},
		{get, "/v1/events/{id}", access.Viewer, s.limited(s.getEvent)},
		{get, "/v1/events/{id}/history", access.Viewer, s.limited(s.getEventHistory)},
		{get, "/v1/changes", access.Viewer, s.limited(s.getChanges)},
		{get, "/v1/photos/{id}", access.Viewer, s.getPhoto},
		{get, "/v1/map", access.Viewer, s.getMap},
		{get, "/v1/basemap", access.Viewer, s.getBasemap},
		{get, "/v1/status", access.Viewer, s.personal(s.getStatus)},
		{get, "/v1/silences", access.Viewer, s.limited(s.getSilences)},
		{get, "/v1/openapi.yaml", access.Viewer, getOpenAPI},
		{get, "/metrics", access.Viewer, s.getMetrics},

		{post, "/v1/incidents", access.Responder, s.postFieldReport},

		{post, "/v1/weights", access.Commander, s.postWeights},
		{post, "/v1/calls", access.Commander, s.withCalls(s.postCalls)},
		{post, "/v1/calls/{id}", access.Commander, s.withCalls(s.postCall)},
		{get, "/v1/notices", access.Commander, s.withCalls(s.getNotices)},
		{post, "/v1/notices", access.Commander, s.withCalls(s.postNotice)},
		{get, "/v1/calls/{id}/photos", access.Commander, s.withCalls(s.getCallPhotos)},
		{get, "/v1/events/{id}/reports", access.Commander, s.getEventReports},
		{post, "/v1/incidents/{id}", access.Commander, s.postIncident},
		{get, "/v1/timeline.csv", access.Commander, s.withCalls(s.getTimeline)},
		{get, "/v1/steps", access.Commander, s.getSteps},
		{get, "/v1/rulings", access.Commander, s.getRulings},
		{post, "/v1/rulings", access.Commander, s.postRuling},
		{post, "/v1/photos/{id}/full", access.Commander, s.requestFullPhoto},
		{get, "/v1/photos/{id}/full", access.Commander, s.getFullPhoto},
		{post, "/v1/photos/{id}/hide", access.Commander, s.hidePhoto(true)},
		{post, "/v1/photos/{id}/unhide", access.Commander, s.hidePhoto(false)},
		{get, "/v1/hidings", access.Commander, s.getHidings},
		{get, "/v1/rules/file", access.Commander, s.getRulesFile},
		{get, "/v1/rules/places", access.Commander, s.getPlaces},
		{get, "/v1/rules/districts", access.Commander, s.getDistrictsFile},
		{get, "/v1/losses", access.Commander, s.getLosses},
		{get, "/v1/revocations", access.Commander, s.getRevocations},

		{put, "/v1/rules/file", access.Admin, s.putRulesFile},
		{put, "/v1/rules/districts", access.Admin, s.putDistricts},
		{put, "/v1/rules/places", access.Admin, s.putPlaces},
		{post, "/v1/cloudlets/{id}/accept-loss", access.Admin, s.acceptLoss},
		{post, "/v1/cloudlets/{id}/revoke", access.Admin, s.revoke},
		{post, "/v1/cloudlets/{id}/retire", access.Admin, s.retire},
		{post, "/v1/clock/accept", access.Admin, s.abreast(s.acceptClock)},
		{get, "/v1/fleet", access.Admin, s.getFleet},
		{post, "/v1/fleet", access.Admin, s.enrol},
		{get, "/v1/tokens", access.Admin, s.getTokens},
		{post, "/v1/tokens", access.Admin, s.createToken},
		{http.MethodDelete, "/v1/tokens/{name}", access.Admin, s.revokeToken},
		{get, "/v1/webhooks", access.Admin, s.getWebhooks},
		{post, "/v1/webhooks", access.Admin, s.addWebhook},
		{http.MethodDelete, "/v1/webhooks/{name}", access.Admin, s.removeWebhook},
		{get, "/v1/hubs", access.Admin, s.getHubs},
		{post, "/v1/hubs", access.Admin, s.abreast(s.changeHubs)},
		{post, "/v1/bundles/reports", access.Admin, s.postBundleReports},
		{post, "/v1/bundles/news", access.Admin, s.abreast(s.postBundleNews)},
		{get, "/v1/backup", access.Admin, s.getBackup},
		{post, "/v1/backup", access.Admin, s.postBackup},
	})
}

// parameters gives the query parameters of each route that takes any.
var parameters = map[string][]string{
	"GET /v1/rankings/{name}":     {"revision", "download", "kind", "bbox", "k", "published_at", "geometry"},
	"GET /v1/incidents":           {"status", "ranked", "district", "regional", "taken", "limit", "after", "pinned"},
	"GET /v1/timeline.csv":        {"download"},
	"GET /v1/rankings/stream":     {"lean", "district"},
	"GET /v1/districts":           {"borders", "district"},
	"GET /v1/alerts.atom":         {"district"},
	"GET /v1/search":              {"q"},
	"GET /v1/scenes":              sceneParameters,
	"GET /v1/calls":               slices.Concat(callFilters, []string{"after", "limit", "have"}),
	"GET /v1/calls.csv":           exportParameters,
	"GET /v1/calls.geojson":       slices.Concat(exportParameters, []string{"geometry"}),
	"GET /v1/calls.kml":           exportParameters,
	"GET /v1/calls.cot":           exportParameters,
	"GET /v1/calls/{id}/photos":   {"after"},
	"GET /v1/calls/{id}":          {"through"},
	"GET /v1/events/{id}/reports": {"after", "limit"},
	"GET /v1/events":              {"since", "district", "limit", "left"},
	"GET /v1/turnover":            {"since", "district"},
	"GET /v1/late":                {"district", "limit"},
	"GET /v1/events/{id}/history": {"epochs"},
	"GET /v1/changes":             {"after", "since", "until"},
	"PUT /v1/rules/file":          {"by"},
	"PUT /v1/rules/places":        {"by"},
	"GET /v1/incidents.geojson":   {"status", "ranked", "pinned", "district", "geometry"},
	"GET /v1/fleet.geojson":       {"district", "geometry"},
	"GET /v1/rules/districts":     {"geometry"},
	"DELETE /v1/webhooks/{name}":  {"by", "note"},
	"DELETE /v1/tokens/{name}":    {"by", "note"},

	"GET /v1/audit":                                {"epoch", "revision"},
	"GET /v1/cloudlets/{id}/log":                   {"after", "through", "offset"},
	"PUT /v1/rules/districts":                      {"by", "k"},
	"GET /v1/districts/{district}/rankings/{name}": {"revision", "download", "geometry"},
}

// methods holds one path's routes.
type methods map[string]route

func (m methods) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := m.serve(w, r); err != nil {
		writeError(w, err)
	}
}

func (m methods) serve(w http.ResponseWriter, r *http.Request) error {
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	route, ok := m[method]
	if !ok {
		allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
		w.Header().Set("Allow", allowed)
		return fail(http.StatusMethodNotAllowed, "%s does not take %s; use %s", r.URL.Path, r.Method, allowed)
	}
	if role := holderOf(r).Role; !route.admits(role) {
		return fail(http.StatusForbidden, "this needs the role %s, and the token has the role %s; ask an admin for another token", route.least, role)
	}
	if route.path != "" { // the health checks take what a load balancer adds
		if err := cmp.Or(checkQuery(r, parameters[method+" "+route.path]), checkGeometry(r)); err != nil {
			return err
		}
	}
	return route.handle(w, r)
}
