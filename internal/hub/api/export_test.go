package api

import "crest/internal/hub/access"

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
