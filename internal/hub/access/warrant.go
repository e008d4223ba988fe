package access

import "context"

// Warrant is the Hash of the token under which a change is asked for. It goes with the change into the
// hubs' log, so that the token is checked again where the change commits. A hub's own changes have none.
type Warrant string

type warrantKey struct{}

// WithWarrant returns a context for the work that a token asks for.
func WithWarrant(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, warrantKey{}, Warrant(Hash(token)))
}

// WarrantOf returns a context's warrant, or none.
func WarrantOf(ctx context.Context) Warrant {
	w, _ := ctx.Value(warrantKey{}).(Warrant)
	return w
}
