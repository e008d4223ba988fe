package api

import (
	"maps"
	"slices"

	"crest/internal/hub/access"
)

// Endings are those of a ranking's formats.
func Endings() []string { return slices.Collect(maps.Keys(formats)) }

// Parameters gives the query parameters of each route by its method and path.
var Parameters = parameters

// LeastRoles gives each route's least role by its method and path.
func LeastRoles() map[string]access.Role {
	roles := map[string]access.Role{}
	for _, r := range new(server).routes() {
		roles[r.method+" "+r.path] = r.least
	}
	return roles
}
