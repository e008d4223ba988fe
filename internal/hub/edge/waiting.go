package edge

// LinksWait is as in a peers.Line.
func (r *Router) LinksWait() bool {
	links := r.Links()
	return links != nil && links.Listener.WaitsForLine()
}
